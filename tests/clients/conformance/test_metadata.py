"""Nested objects, numbers that widen, long ids and attributes that no row has had."""

import json
import random

import pytest
from wire import Namespace, send

NESTED = {"page": 4, "box": [[0, 1.5], [2, 3]], "parties": [{"name": "ann"}, {"name": "bo", "role": None}], "é": {}}
NULL = {"unknown_attributes": "null"}


def paths(**types):
    return {"source": {"type": "json", "paths": {name.replace("_", "."): type for name, type in types.items()}}}


def test_an_object_is_inferred_as_json_and_returned_as_written(namespace):
    text = r'{"z":1.10,"a":[1e2,-0,123456789012345678901234567890],"z":"\u00e9 \" x"}'
    send("POST", namespace.v2, f'{{"upsert_rows": [{{"id": 1, "source": {text.replace(",", " , ")}}}]}}'.encode()).ok()
    rows = [{"id": 2, "source": NESTED}, {"id": 3, "source": [NESTED, 1]}, {"id": 4, "source": "text"}, {"id": 5}]
    namespace.write(upsert_rows=rows)
    assert namespace.schema()["source"]["type"] == "json"
    assert namespace.rows()[1:] == rows
    assert text in namespace.try_query(top_k=1, include_attributes=True).text
    namespace.try_query(top_k=1, filters=["source", "Eq", 1]).refused(400, saying="`paths`")


@pytest.mark.parametrize("is_late", [False, True], ids=["first", "late"])
def test_paths_agree_with_a_plain_model(namespace, is_late):
    draw, model = random.Random(1), {}
    schema = paths(page="int", parties_name="[]string")

    def source():
        parties = [{"name": name} for name in draw.sample(["ann", "bo", "cy", 7], draw.randrange(3))]
        return draw.choice([None, {}, "text", *[{"page": draw.choice([0, 1, 2, "ii", 1.5, None]), "parties": parties}] * 5])

    def inner(id, key):
        return model[id].get(key) if isinstance(model[id], dict) else None

    def page(id):
        return inner(id, "page") if isinstance(inner(id, "page"), int) else None

    namespace.write(schema={"source": "json"} if is_late else schema)
    for round in range(5):
        fresh = {id: source() for id in draw.sample(range(80), 30)}
        patched = {id: source() for id in draw.sample(sorted(model.keys() - fresh.keys()), 10 if round else 0)}
        namespace.write(
            upsert_rows=[{"id": id, "source": it} for id, it in fresh.items()],
            patch_rows=[{"id": id, "source": it} for id, it in patched.items()],
        )
        model |= fresh | patched
        if is_late and round < 2:
            continue
        namespace.write(schema=schema)
        ids = sorted(model)
        for value in [1, None]:
            assert namespace.ids(filters=["source.page", "Eq", value]) == [id for id in ids if page(id) == value]
        with_bo = [id for id in ids if {"name": "bo"} in (inner(id, "parties") or [])]
        assert namespace.ids(filters=["source.parties.name", "Contains", "bo"]) == with_bo
        assert namespace.ids(rank_by=["source.page", "asc"]) == sorted(ids, key=lambda id: -1 if page(id) is None else page(id))
        assert namespace.query(aggregate_by={"n": ["Sum", "source.page"]})["aggregations"]["n"] == sum(page(id) or 0 for id in ids)
        assert namespace.rows() == [{"id": id} | ({} if model[id] is None else {"source": model[id]}) for id in ids]
    namespace.write(delete_by_filter=["source.page", "Gte", 1])
    assert namespace.ids() == [id for id in ids if not page(id)]


def test_a_path_can_be_dropped_and_declared_with_another_type(namespace):
    namespace.write(schema=paths(page="int"), upsert_rows=[{"id": 1, "source": {"page": 4}}, {"id": 2, "source": {"page": "iv"}}])
    assert namespace.schema()["source"]["paths"] == {"page": "int"} and "source.page" not in namespace.schema()
    assert namespace.query(top_k=1, include_attributes=["source.page"])["rows"] == [{"id": 1, "source.page": 4}]
    namespace.try_write(schema=paths(page="string")).refused(400, saying="first drop it")
    namespace.try_write(upsert_rows=[{"id": 3, "source.page": 1}]).refused(400, saying="is a path of `source`")
    namespace.write(schema=paths(page=None))
    namespace.try_query(top_k=1, filters=["source.page", "Eq", 4], **NULL).refused(400, saying="`paths`")
    namespace.write(schema=paths(page="string"))
    assert namespace.ids(filters=["source.page", "NotEq", None]) == [2]
    namespace.write(schema={"source": {"drop": True}})
    assert namespace.rows() == [{"id": 1}, {"id": 2}] and list(namespace.schema()) == ["id"]


def test_the_limits_of_json(plain):
    def nested(depth):
        return {"a": nested(depth - 1)} if depth else 1

    largest = {"a": "x" * (2**20 - len('{"a":""}'))}
    rows = [{"id": 1, "source": nested(32)}, {"id": 2, "source": largest}]
    plain.write(upsert_rows=rows, schema=paths(**{f"p{n}": "int" for n in range(64)}))
    for value in [nested(33), {"a": largest["a"] + "x"}, {"a": "\ud800"}]:
        plain.try_write(upsert_rows=[{"id": 3, "source": value}]).refused(400, saying="`source`")
    plain.try_write(schema=paths(more="int")).refused(400, saying="at most 64")
    assert plain.rows() == rows


def test_an_int_widens_to_a_float_and_old_rows_answer_as_floats(namespace):
    model = {id: id - 5 if id % 4 else None for id in range(30)} | {30: 2**53 - 1}
    namespace.write(upsert_rows=[{"id": id, "n": n, "all": None if n is None else [n]} for id, n in model.items()])
    namespace.write(upsert_rows=[{"id": 31, "n": 2.5, "all": [1, 2.5]}], patch_rows=[{"id": 1, "other": 1}])
    model[31] = 2.5
    for _ in range(2):
        assert [namespace.schema()[name]["type"] for name in ["n", "all"]] == ["float", "[]float"]
        assert json.dumps([row.get("n") for row in namespace.rows()]) == json.dumps([n if n is None else float(n) for n in model.values()])
        for bound in [-1e300, -2.5, 2, 2.5, 1e300]:
            assert namespace.ids(filters=["n", "Gt", bound]) == [id for id, n in model.items() if n is not None and n > bound]
            assert namespace.ids(filters=["n", "Lte", bound]) == [id for id, n in model.items() if n is None or n <= bound]
        assert namespace.ids(filters=["n", "In", [2, 2.5, 3.5]]) == [7, 31]
        assert namespace.ids(filters=["all", "Contains", 1]) == [6, 31]
        assert namespace.ids(rank_by=["n", "asc"], filters=["n", "Gte", 2], top_k=3) == [7, 31, 9]
        namespace.wait_for_index()
    # A writer that has not heard of it goes on.
    namespace.write(schema={"n": "int"}, upsert_rows=[{"id": 32, "n": 1}])
    namespace.try_write(upsert_rows=[{"id": 33, "n": 2**53 + 1}]).refused(400, saying="`n`")


@pytest.mark.parametrize("large", [2**53 + 1, -(2**63), [1, 2**60 + 1]])
def test_no_widening_rounds_a_stored_integer(namespace, large):
    fraction = {"upsert_rows": [{"id": 2, "n": [0.5] if isinstance(large, list) else 0.5}]}
    namespace.write(upsert_rows=[{"id": 1, "n": large}])
    namespace.try_write(**fraction).refused(400, saying="cannot widen")
    assert namespace.rows() == [{"id": 1, "n": large}]
    namespace.write(deletes=[1])
    namespace.write(**fraction)


def test_a_write_that_declares_an_int_does_not_widen_it(plain):
    plain.write(upsert_rows=[{"id": 1, "n": 1}])
    plain.try_write(schema={"n": "int"}, upsert_rows=[{"id": 2, "n": 1.5}]).refused(400, saying="has type int")
    plain.write(schema={"n": "float"})
    assert plain.ids(filters=["n", "Lt", 1.5]) == [1]


def test_ids_of_512_bytes(namespace):
    ids = sorted("x" * 509 + f"{n:03}" for n in range(300))
    namespace.write(upsert_rows=[{"id": id, "n": 0} for id in ids])
    namespace.write(deletes=ids[:1], patch_rows=[{"id": ids[7], "n": 1}])
    assert namespace.ids() == ids[1:] and namespace.ids(filters=["n", "Eq", 1]) == [ids[7]]
    assert namespace.ids(filters=["id", "Gt", ids[297]]) == ids[298:]
    namespace.try_write(upsert_rows=[{"id": "é" * 256 + "x"}]).refused(400, saying="512")


def test_an_unknown_attribute_answers_as_one_that_is_null_in_every_row(namespace):
    namespace.write(schema={"known": "int", "all": "[]int"}, upsert_rows=[{"id": 1, "n": 2}, {"id": 2, "n": 1}])
    scalars = [[op, value] for op in ["Eq", "NotEq", "Lt", "Lte", "Gt", "Gte"] for value in [1, None]]
    arrays = [["Contains", 1], ["NotContains", 1], ["ContainsAny", [1]], ["NotContainsAny", [1]], ["AnyLt", 1]]
    for name, tests in [("known", [*scalars, ["In", [1]], ["NotIn", [1]]]), ("all", arrays)]:
        for test in tests:
            assert namespace.ids(filters=["Not", ["new", *test]], **NULL) == namespace.ids(filters=["Not", [name, *test]]), test

    def queries(name):
        totals = {"sum": ["Sum", name], "max": ["Max", name], "rows": ["Count"]}
        return [
            {"rank_by": [[name, "desc"], ["n", "asc"]], "top_k": 5, "include_attributes": [name, "n"]},
            {"rank_by": [name, "desc"], "top_k": 5},
            {"aggregate_by": totals},
            {"aggregate_by": totals, "group_by": [{"key": name}, "n"], "top_k": 5},
        ]

    assert namespace.query(queries=queries("new"), **NULL)["results"] == namespace.query(queries=queries("known"))["results"]
    namespace.try_query(top_k=1, filters=["new", "Eq", 1]).refused(400, saying="`new`")
    namespace.try_write(delete_by_filter=["new", "NotEq", 1], **NULL).refused(422)


def test_a_path_that_one_namespace_declares_is_read_in_the_others(namespace):
    other = Namespace(indexed=namespace.indexed)
    namespace.write(schema=paths(page="int"), upsert_rows=[{"id": 1, "source": {"page": 4}}])
    other.write(upsert_rows=[{"id": 2, "source": {"page": 4}}, {"id": 3, "source": {"page": 5}}])
    filters = ["And", [["source.page", "Eq", 4], ["new", "Eq", None]]]
    found = send("POST", "/v2/query", {"namespaces": [namespace.name, other.name], "top_k": 5, "filters": filters, **NULL})
    assert sorted(row["id"] for row in found.ok()["rows"]) == [1, 2]


def across(namespaces, headers=None, **query):
    return send("POST", "/v2/query", {"namespaces": [it.name for it in namespaces], "top_k": 9, **query}, headers)


def token_for(filters):
    token = send("POST", "/v1/tokens", {"prefix": "", "filters": filters}).ok()["token"]
    return {"Authorization": f"Bearer {token}"}


def test_a_path_that_one_namespace_declares_is_returned_from_the_others(namespace):
    other = Namespace(indexed=namespace.indexed)
    namespace.write(schema=paths(page="int"), upsert_rows=[{"id": 1, "source": {"page": 4}, "n": 1}])
    other.write(upsert_rows=[{"id": 2, "a": "x", "source": {"page": 5}}, {"id": 3, "source": {}}])
    for query in [{}, {"filters": ["source.page", "NotEq", 0]}]:
        rows = across([namespace, other], include_attributes=["a", "n", "source.page"], **query).ok()["rows"]
        assert [(row.get("a"), row.get("n"), row.get("source.page")) for row in rows] == [(None, 1, 4), ("x", None, 5), (None, None, None)]


@pytest.mark.parametrize("is_nested_first", [False, True])
@pytest.mark.parametrize(
    "write, reason",
    [
        ({"upsert_rows": [{"id": 1, "m.a.sealed": False}]}, "nesting"),
        ({"upsert_rows": [{"id": 1, "m.a": {}}], "schema": {"m.a": {"type": "json", "paths": {"sealed": "bool"}}}}, "nesting"),
        ({"upsert_rows": [{"id": 1, "m": "text"}]}, "`paths`"),
    ],
    ids=["flat", "path_of_another", "unknown"],
)
def test_an_undeclared_path_is_not_null_whatever_another_namespace_has(write, reason, is_nested_first):
    both = sorted([Namespace(), Namespace()], key=lambda it: it.name, reverse=is_nested_first)
    both[0].write(**write)
    both[1].write(upsert_rows=[{"id": 2, "m": {"a": {"sealed": True}}}])
    unsealed = ["m.a.sealed", "NotEq", True]
    across(both, filters=unsealed, **NULL).refused(400, saying=reason)
    across(both, include_attributes=["m.a.sealed"], **NULL).refused(400)
    across(both, token_for(unsealed)).refused(400, saying=reason)
    assert [row["id"] for row in across(both, include_attributes=reason == "nesting").ok()["rows"]] == [1, 2]


def test_the_holder_of_a_token_cannot_make_its_unknown_attribute_null(plain):
    plain.write(upsert_rows=[{"id": 1, "walled": ["ann"]}, {"id": 2}])
    misspelt, right = (token_for([name, "NotContains", "ann"]) for name in ["waled", "walled"])
    path = f"{plain.v2}/query"
    for query in [{"top_k": 9, **NULL}, {"queries": [{"top_k": 9}], **NULL}, {"queries": [{"top_k": 9, **NULL}]}]:
        send("POST", path, query, misspelt).refused(400, saying="`unknown_attributes`")
    across([plain], misspelt, **NULL).refused(400, saying="`unknown_attributes`")
    assert send("POST", path, {"top_k": 9, "unknown_attributes": "error"}, right).ok()["rows"] == [{"id": 2}]


def test_a_bare_minus_zero_stays_in_json_and_is_zero_in_any_other_type(namespace):
    schema = '{"source": {"type": "json"}, "count": {"type": "uint"}}'
    rows = '[{"id": -0, "source": -0, "count": -0, "new": -0}, {"id": 1, "source": [-0, null]}]'
    send("POST", namespace.v2, f'{{"upsert_rows": {rows}, "schema": {schema}}}'.encode()).ok()
    text = namespace.try_query(top_k=2, include_attributes=["source"]).text
    assert '"source":-0}' in text and '"source":[-0,null]' in text
    assert namespace.rows()[0] == {"id": 0, "source": 0, "count": 0, "new": 0}
    assert namespace.schema()["new"]["type"] == "int"
    namespace.write(schema=paths(page="uint"))
    send("POST", namespace.v2, b'{"upsert_rows": [{"id": 2, "source": {"page": -0}}]}').ok()
    assert namespace.ids(filters=["source.page", "Eq", 0]) == [2]
