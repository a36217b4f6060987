"""A request is carried out whole, or is refused, or its reply says that it was cut."""

import pytest
from wire import COSINE, send

VECTOR = {"type": "[2]f32", "ann": True}


@pytest.mark.parametrize("more", [{}, {"id": "uint"}, {"id": "uint", "vector": VECTOR}])
@pytest.mark.parametrize("rest", [{}, {"upsert_rows": []}, {"deletes": [7]}, {"delete_by_filter": ["id", "Eq", 7]}])
def test_a_schema_that_comes_before_any_row_holds(plain, rest, more):
    schema = {"signed": "datetime", "fee": "float"}
    plain.write(schema={"signed": {"drop": True}}, **rest)
    assert not plain.exists()
    plain.write(schema=schema | more, **COSINE, **rest)
    assert plain.ids() == []
    plain.write(upsert_rows=[{"id": 1, "vector": [1, 0], "signed": "2024-01-01T23:00:00-08:00", "fee": 100}])
    plain.write(delete_by_filter=["signed", "Lt", "2024-01-02T00:00:00Z"], patch_rows=[{"id": 1, "fee": 0.5}])
    assert plain.ids(filters=["fee", "Eq", 0.5]) == [1]


@pytest.mark.parametrize(
    "declared, element",
    [(None, "ann"), (None, 7), (None, 0.5), (None, True), ("[]datetime", "2024-01-01T00:00:00.000000000Z")],
)
def test_an_empty_array_is_kept_before_its_type_is_known(namespace, declared, element):
    namespace.write(upsert_rows=[{"id": 1, "readers": []}, {"id": 2}, {"id": 3}])
    namespace.write(patch_rows=[{"id": 3, "patched": []}], schema=namespace.schema())
    assert namespace.schema()["readers"]["type"] == "[]unknown"
    namespace.try_write(upsert_rows=[{"id": 9, "readers": element}]).refused(400, saying="[]unknown")
    namespace.try_write(schema={"readers": "string"}).refused(400, saying="[]unknown")

    def find():
        tests = [("Eq", None), ("Eq", []), ("NotEq", None), ("Contains", element), ("NotContainsAny", [element]), ("AnyLte", element)]
        return [namespace.ids(filters=["readers", *test]) for test in tests]

    assert find() == [[2, 3], [1], [1], [], [1, 2, 3], []]
    assert namespace.ids(filters=["readers", "NotGlob", "a*"]) == [1, 2, 3]
    namespace.write(upsert_rows=[{"id": 4, "readers": [element]}], schema=declared and {"readers": declared})
    assert find() == [[2, 3], [1], [1, 4], [4], [1, 2, 3], [4]]
    assert namespace.rows() == [{"id": 1, "readers": []}, {"id": 2}, {"id": 3, "patched": []}, {"id": 4, "readers": [element]}]

    settled = namespace.schema()
    namespace.write(schema={"readers": "[]unknown"})
    other = [1] if isinstance(element, str) else ["x"]
    namespace.try_write(upsert_rows=[{"id": 9, "readers": other}]).refused(400, saying="readers")
    assert namespace.schema() == settled


def test_an_option_for_text_makes_strings_of_an_untyped_array(plain):
    plain.write(upsert_rows=[{"id": 1, "tags": []}])
    plain.write(schema={"tags": {"full_text_search": True}})
    plain.try_write(upsert_rows=[{"id": 2, "tags": [1]}]).refused(400, saying="[]string")


def test_an_integer_that_a_float_would_round_is_refused(plain):
    plain.try_write(upsert_rows=[{"id": 1, "n": 2**53 + 1}, {"id": 2, "n": 0.5}]).refused(400, saying="would round")
    # The last is 2^60 as JavaScript writes it.
    kept = [0.5, 2**53, -(2**53), 2**60, -(2**63), 2**100, 10**22, 1152921504606847000]
    plain.write(upsert_rows=[{"id": id, "n": n, "all": [n]} for id, n in enumerate(kept)])
    for n in [2**53 + 1, -(2**53) - 1, 2**64 - 1, 2**100 + 1]:
        for row in [{"n": n}, {"all": [1, n]}, {"new": [n, 0.5]}]:
            plain.try_write(patch_rows=[{"id": 1, **row}]).refused(400, saying="would round")
        for test in [["Eq", n], ["In", [n]], ["Gte", n]]:
            plain.try_write(delete_by_filter=["n", *test]).refused(400, saying="would round")
    assert [row["n"] for row in plain.rows()] == [float(n) for n in kept]


def test_a_fuzzy_text_that_is_too_short_selects_no_other_rows(plain):
    rows = [{"id": 1, "client": "Acme"}, {"id": 2, "client": "Globex"}]
    plain.write(schema={"client": {"fuzzy": True}}, upsert_rows=rows)
    short = ["client", "Fuzzy", "Acme", {"max_edit_distance": [{"min_query_chars": 6, "distance": 1}]}]
    for test in [short, ["Not", short]]:
        for write in [
            {"delete_by_filter": test},
            {"patch_by_filter": {"filters": test, "patch": {"client": None}}},
            {"deletes": [1], "delete_condition": test},
        ]:
            plain.try_write(**write).refused(400, saying="min_query_chars")
    plain.try_query(top_k=9, filters=["Not", ["Or", [short]]]).refused(400, saying="min_query_chars")
    assert plain.ids(filters=["Or", [["Not", ["id", "Eq", 1]], short]]) == [2]
    assert plain.rows() == rows


def test_a_reply_says_when_groups_are_left_out(namespace):
    namespace.write(upsert_columns={"id": list(range(10_001)), "matter": list(range(10_001, 0, -1))})
    query = {"aggregate_by": {"n": ["Count"]}, "group_by": ["matter"]}
    changes = [{}, {"top_k": 5}, {"filters": ["matter", "Gt", 1]}, {"filters": ["matter", "Gt", 10_000], "top_k": 1}]
    queries = [query | change for change in changes]
    for results in [namespace.query(**it) for it in queries], namespace.query(queries=queries)["results"]:
        shown = [(len(it["aggregation_groups"]), it.get("groups_remaining")) for it in results]
        assert shown == [(10_000, True), (5, True), (10_000, None), (1, None)]


def test_a_condition_of_the_wrong_kind_is_refused(plain):
    plain.write(upsert_rows=[{"id": 1, "v": 1}])
    lists = {"upsert": {"upsert_rows": [{"id": 1}]}, "patch": {"patch_rows": [{"id": 1, "v": 0}]}, "delete": {"deletes": [1]}}
    never = ["v", "Eq", 9]
    for kind, rows in lists.items():
        for other in lists.keys() - {kind}:
            plain.try_write(**rows, **{f"{other}_condition": never}).refused(400, saying=f"{other}_condition")
        assert plain.write(**rows, **{f"{each}_condition": never for each in lists})["rows_affected"] == 0
    assert plain.rows() == [{"id": 1, "v": 1}]
    assert plain.write(upsert_rows=[], upsert_condition=never, deletes=[1])["rows_affected"] == 1


def test_a_deletion_that_names_rows_does_not_take_the_namespace(plain):
    plain.write(upsert_rows=[{"id": 1}, {"id": 2}])
    for body in [{"deletes": [1]}, {"filters": ["id", "Eq", 1]}, [1], b"id=1"]:
        send("DELETE", plain.v2, body).refused(400, saying="whole namespace")
    assert plain.ids() == [1, 2]
    send("DELETE", plain.v2, {}).ok()
    assert not plain.exists()


def test_rows_cannot_be_left_out_by_a_text_that_has_no_tokens(namespace):
    schema = {"text": {"type": "string", "full_text_search": {"remove_stopwords": True}}}
    namespace.try_write(upsert_rows=[{"id": 1, "text": "the will, § 2"}], schema=schema).ok()
    for operator in ["ContainsAllTokens", "ContainsAnyToken", "ContainsTokenSequence"]:
        for text in ["§", "the will"]:
            test = ["text", operator, text]
            namespace.try_query(filters=["Not", ["Or", [test]]], top_k=1).refused(400, saying="has no tokens")
            assert namespace.query(filters=test, top_k=1)["rows"] == []
        assert namespace.query(filters=["Not", ["text", operator, " "]], top_k=1)["rows"] == [{"id": 1}]


def test_turning_keyword_search_on_again_keeps_its_options(namespace):
    for id, setting in enumerate([{"stemming": True}, True]):
        schema = {"text": {"type": "string", "full_text_search": setting}}
        namespace.try_write(upsert_rows=[{"id": id, "text": "terminated"}], schema=schema).ok()
    assert len(namespace.query(filters=["text", "ContainsAllTokens", "terminate"], top_k=9)["rows"]) == 2
