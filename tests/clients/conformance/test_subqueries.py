"""A condition on a whole write, and filters that hold a subquery."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from wire import EUCLIDEAN, Namespace, send


def select(name, filters):
    return {"$select": name, "filters": filters}


def replace(namespace, doc, version, chunks):
    of_doc = ["doc", "Eq", doc]
    return namespace.try_write(
        write_condition={"none_match": ["And", [of_doc, ["version", "Gte", version]]]},
        delete_by_filter=of_doc,
        upsert_rows=[{"id": f"{doc}#{n}", "doc": doc, "version": version} for n in range(chunks)],
    )


def test_versions_in_any_order_leave_only_the_newest(namespace):
    chunks = {1: 3, 2: 5, 3: 2}
    for order in itertools.permutations(chunks):
        doc = "".join(map(str, order))
        for place, version in enumerate(order):
            assert replace(namespace, doc, version, chunks[version]).status == (200 if version == max(order[: place + 1]) else 409)
            if namespace.indexed:
                namespace.wait_for_index()
        assert [row["version"] for row in namespace.rows(filters=["doc", "Eq", doc])] == [3, 3]


def test_versions_that_race_leave_only_the_newest(plain):
    writes = [(f"d{doc}", version, 9 - version) for doc in range(10) for version in range(1, 8)]
    random.Random(0).shuffle(writes)
    with ThreadPoolExecutor(24) as pool:
        assert set(pool.map(lambda write: replace(plain, *write).status, writes)) <= {200, 409}
    assert [row["version"] for row in plain.rows()] == [7] * 20


def test_a_failed_condition_changes_nothing_and_its_key_gets_the_same_answer(plain):
    plain.write(upsert_rows=[{"id": 1}])
    body = {"write_condition": {"none_match": ["id", "Eq", 1]}, "schema": {"new": "int"}, "upsert_rows": [{"id": 2}], "deletes": [1]}
    key = {"Idempotency-Key": plain.name}
    reply = send("POST", plain.v2, body, key)
    reply.refused(409, saying="`write_condition`")
    assert reply.headers["x-should-retry"] == "false"
    assert plain.ids() == [1] and "new" not in plain.schema()
    plain.write(deletes=[1])
    send("POST", plain.v2, body, key).refused(409)
    assert plain.ids() == []


def test_boolean_search_over_whole_documents_agrees_with_a_plain_model(namespace):
    draw, model, words = random.Random(2), {}, ["lease", "notice", "rent", "waiver", "deposit", "repair"]

    def expression(depth):
        if not depth:
            return draw.choice(words)
        return [draw.choice(["And", "Or", "Not"]), [expression(draw.randrange(depth)) for _ in range(2)]]

    def as_filter(it):
        if isinstance(it, str):
            return ["doc", "In", select("doc", ["text", "ContainsAllTokens", it])]
        return ["Not", as_filter(it[1][0])] if it[0] == "Not" else [it[0], [as_filter(part) for part in it[1]]]

    def holds(it, doc):
        if isinstance(it, str):
            return (doc, it) in model.values()
        return not holds(it[1][0], doc) if it[0] == "Not" else {"And": all, "Or": any}[it[0]](holds(part, doc) for part in it[1])

    for _ in range(4):
        ids = draw.sample(range(120), 50)
        model |= {id: (draw.randrange(25), draw.choice(words)) for id in ids[:40]}
        namespace.write(
            schema={"text": {"type": "string", "full_text_search": True}},
            upsert_rows=[{"id": id, "doc": model[id][0], "text": model[id][1], "vector": [id, 0]} for id in ids[:40]],
            deletes=ids[40:],
            **EUCLIDEAN,
        )
        model = {id: model[id] for id in sorted(model) if id not in ids[40:]}
        for it in [expression(3) for _ in range(8)]:
            expected = [id for id, (doc, _) in model.items() if holds(it, doc)]
            assert namespace.ids(filters=as_filter(it)) == expected
            assert namespace.ids(filters=as_filter(it), rank_by=["vector", "kNN", [0, 0]]) == expected
            assert namespace.count(filters=as_filter(it)) == len(expected)


@pytest.fixture
def matter(namespace):
    namespace.write(
        upsert_rows=[
            {"id": "team", "members": ["ann", "bo"]},
            {"id": "lease", "readers": ["team"]},
            {"id": "memo", "readers": ["cy"]},
            *({"id": f"{doc}#{n}", "doc": doc} for doc in ["lease", "memo"] for n in range(2)),
        ]
    )
    return namespace


def visible_to(name):
    groups = select("id", ["members", "Contains", name])
    return ["doc", "In", select("id", ["Or", [["readers", "Contains", name], ["readers", "ContainsAny", groups]]])]


def test_subqueries_nest_and_see_every_acknowledged_write(matter):
    assert [matter.ids(filters=visible_to(name)) for name in ["bo", "cy", "di"]] == [["lease#0", "lease#1"], ["memo#0", "memo#1"], []]
    assert matter.ids(filters=["id", "In", {"$select": "readers"}]) == ["team"]
    assert matter.ids(filters=["id", "NotIn", {"$select": "doc"}], top_k=2) == ["lease#0", "lease#1"]
    matter.write(patch_rows=[{"id": "team", "members": {"$remove": ["bo"]}}])
    assert matter.ids(filters=visible_to("bo")) == []


def test_the_subqueries_of_a_write_see_the_rows_from_before_it(matter):
    reply = matter.write(
        write_condition={"none_match": visible_to("di")},
        delete_by_filter=["Or", [["id", "Eq", "team"], visible_to("cy")]],
        patch_by_filter={"filters": visible_to("ann"), "patch": {"seen": True}},
    )
    assert (reply["rows_deleted"], reply["rows_patched"]) == (3, 2)
    assert matter.ids(filters=["seen", "Eq", True]) == ["lease#0", "lease#1"]
    matter.try_write(write_condition={"none_match": visible_to("team")}, deletes=["lease"]).refused(409)


def test_across_namespaces_a_subquery_keeps_to_each(matter):
    other = Namespace(indexed=matter.indexed)
    other.write(upsert_rows=[{"id": "memo", "readers": ["bo"]}, {"id": "a", "doc": "lease"}, {"id": "b", "doc": "memo"}])
    found = send("POST", "/v2/query", {"namespaces": [matter.name, other.name], "top_k": 9, "filters": visible_to("bo")})
    assert sorted(row["id"] for row in found.ok()["rows"]) == ["b", "lease#0", "lease#1"]


def test_numbers_of_different_types_are_compared_exactly(namespace):
    namespace.write(upsert_rows=[{"id": 1, "n": -1, "x": 2.0}, {"id": 2, "n": 1, "x": 1.5}, {"id": 2**64 - 1}])
    assert [namespace.ids(filters=["id", "In", {"$select": name}]) for name in "nx"] == [[1], [2]]


def test_a_subquery_that_cannot_be_answered_is_refused(plain):
    plain.write(upsert_rows=[{"id": 1, "n": 1, "title": "a", "all": list(range(600_000))}])
    inner = ["n", "In", {"$select": "n"}]
    many = [["n", "In", select("n", ["n", "Gte", n])] for n in range(33)]
    assert plain.ids(filters=["Or", many[:32]]) == plain.ids(filters=["n", "In", {"$select": "all"}]) == [1]
    for filters, saying in [
        (["Or", many], "32"),
        (["Or", [["n", "In", select("all", ["n", "Gte", n])] for n in range(2)]], "1000000"),
        (["n", "In", {"$select": "title"}], "`title`"),
        (["n", "In", {"$select": "new"}], "`new`"),
        (["n", "Eq", {"$select": "n"}], "`n`"),
    ]:
        plain.try_query(top_k=1, filters=filters).refused(saying=saying)
        plain.try_write(delete_by_filter=filters).refused(saying=saying)
    plain.try_write(deletes=[1], delete_condition=inner).refused(400)
    plain.try_query(top_k=1, rank_by=["Sum", [inner]]).refused(400)
    assert plain.ids() == [1]
