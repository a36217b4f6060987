"""The fields of a query and of its reply."""

import time

import pytest
from wire import COSINE, EUCLIDEAN, Namespace

ROWS = [
    {"id": 1, "vector": [3, 4], "n": 2, "tags": ["a"]},
    {"id": 2, "vector": [0, 0], "n": 2},
    {"id": 3, "vector": [-3, -4]},
    {"id": 4, "vector": [6, 8], "n": -1},
]


def ranked(namespace, method, vector, **body):
    rows = namespace.query(rank_by=["vector", method, vector], top_k=10, **body)["rows"]
    return [(row["id"], round(row["$dist"], 4)) for row in rows]


@pytest.mark.parametrize("method", ["ANN", "kNN"])
def test_distances_and_ties(namespace, method):
    namespace.write(upsert_rows=ROWS[::-1], **COSINE)
    assert ranked(namespace, method, [3, 4]) == [(1, 0), (4, 0), (2, 1), (3, 2)]
    assert ranked(namespace, method, [0, 0]) == [(1, 1), (2, 1), (3, 1), (4, 1)]
    namespace.delete()
    namespace.write(upsert_rows=ROWS[::-1], **EUCLIDEAN)
    assert ranked(namespace, method, [0, 0]) == [(2, 0), (1, 25), (3, 25), (4, 100)]
    assert ranked(namespace, method, [0, 0], offset=2) == [(3, 25), (4, 100)]
    assert ranked(namespace, method, [0, 0], offset=9) == []


def test_identical_vectors_come_in_order_of_id(namespace):
    namespace.write(upsert_rows=[{"id": id, "vector": [1, 2]} for id in range(3000, 0, -1)], **EUCLIDEAN)
    assert namespace.ids(rank_by=["vector", "kNN", [0, 0]], top_k=3) == [1, 2, 3]
    assert len(namespace.ids(rank_by=["vector", "ANN", [0, 0]])) == 3000


def test_a_distance_too_large_for_f32_is_still_a_number(namespace):
    namespace.write(
        upsert_rows=[{"id": 1, "vector": [3e38, 0]}, {"id": 2, "vector": [-3e38, 1]}], **EUCLIDEAN
    )
    [near, far] = ranked(namespace, "ANN", [-3e38, 0])
    assert near == (2, 1) and far[0] == 1 and far[1] > 1e38


def test_attributes_are_included_and_excluded(namespace):
    namespace.write(upsert_rows=ROWS, **COSINE)
    for body, names in [
        ({}, []),
        ({"include_attributes": False}, []),
        ({"include_attributes": True}, ["vector", "n", "tags"]),
        ({"include_attributes": ["tags", "id"]}, ["tags"]),
        ({"exclude_attributes": ["vector", "unknown"]}, ["n", "tags"]),
    ]:
        rows = namespace.query(limit={"total": 4}, **body)["rows"]
        assert rows == [{name: row[name] for name in ["id", *names] if name in row} for row in ROWS]


def test_ten_thousand_rows_and_sixteen_queries(namespace):
    namespace.write(
        upsert_columns={"id": list(range(10_001)), "vector": [[id] for id in range(10_001)]}, **EUCLIDEAN
    )
    assert namespace.ids() == namespace.ids(rank_by=["vector", "kNN", [0]]) == list(range(10_000))
    assert len(set(namespace.ids(rank_by=["vector", "ANN", [0]]))) == 10_000
    assert namespace.ids(top_k=1, offset=9_999) == [9_999]
    assert namespace.count(filters=["id", "In", list(range(0, 100_000, 2))]) == 5_001
    assert namespace.count(filters=["Or", [["id", "Eq", id] for id in range(5_000)]]) == 5_000
    reply = namespace.query(queries=[{"top_k": 1, "offset": index} for index in range(16)])
    assert reply["results"] == [{"rows": [{"id": index}]} for index in range(16)] and "rows" not in reply


def test_the_reply_has_every_field(namespace):
    namespace.write(upsert_rows=ROWS, **COSINE)
    reply = namespace.query(top_k=1, consistency={"level": "eventual", "max_staleness_seconds": 60})
    assert set(reply) == {"rows", "billing", "performance"}
    performance = reply["performance"]
    assert performance.pop("cache_temperature") in ("hot", "warm", "cold")
    assert performance.pop("last_included_write_at").endswith("Z")
    assert 0 <= performance.pop("cache_hit_ratio") <= 1
    assert all(type(value) is int for value in (performance | reply["billing"]).values())
    assert set(reply["billing"]) == {"billable_logical_bytes_queried", "billable_logical_bytes_returned"}
    assert performance["approx_namespace_size"] == 4
    assert performance["exhaustive_search_count"] in ([0] if namespace.indexed else [0, 4])
    assert 1 <= performance["query_execution_ms"] <= performance["server_total_ms"]
    deadline = time.monotonic() + 60
    while namespace.query(top_k=1)["performance"]["cache_hit_ratio"] < 1:
        assert time.monotonic() < deadline

    aggregates = {"all": ["Count"], "ids": ["Count", "id"], "sum": ["Sum", "n"]}
    reply = namespace.query(aggregate_by=aggregates)
    assert reply["aggregations"] == {"all": 4, "ids": 4, "sum": 3} and "rows" not in reply
    none = namespace.query(aggregate_by=aggregates, filters=["Or", []])
    assert none["aggregations"] == {"all": 0, "ids": 0, "sum": 0}


def nested(depth):
    return ["Not", nested(depth - 1)] if depth else ["n", "Eq", 2]


@pytest.fixture(scope="module")
def small():
    namespace = Namespace()
    namespace.write(upsert_rows=ROWS, **COSINE)
    assert namespace.ids(filters=nested(32)) == [1, 2]
    return namespace


@pytest.mark.parametrize(
    "body, saying",
    [
        ({}, "top_k"),
        ({"top_k": 0}, "top_k"),
        ({"limit": 10_001}, "limit"),
        ({"top_k": 2, "offset": 9_999}, "offset"),
        ({"top_k": 1, "filters": nested(33)}, "32"),
        ({"top_k": 1, "filters": ["unknown", "Eq", 1]}, "attribute not found"),
        ({"top_k": 1, "filters": ["n", "Like", 1]}, "Like"),
        (
            {"top_k": 1, "filters": ["tags", "ContainsAny", "a"]},
            "`tags`: type mismatch, ContainsAny expects []string",
        ),
        ({"top_k": 1, "rank_by": ["tags", "asc"]}, "tags"),
        ({"top_k": 1, "include_attributes": ["unknown"]}, "unknown"),
        ({"top_k": 1, "include_attributes": True, "exclude_attributes": ["n"]}, "exclude_attributes"),
        ({"aggregate_by": {"n": ["Sum", "tags"]}}, "tags"),
        ({"aggregate_by": {"n": ["Count"]}, "rank_by": ["id", "asc"]}, "rank_by"),
        ({"aggregate_by": {str(index): ["Count"] for index in range(9)}}, "aggregate_by"),
        ({"queries": []}, "queries"),
        ({"queries": [{"top_k": 1}] * 17}, "queries"),
        ({"queries": [{"top_k": 1}], "filters": ["n", "Eq", 1]}, "filters"),
        ({"queries": [{"top_k": 1}, {"top_k": 1, "rank_by": ["unknown", "asc"]}]}, "unknown"),
    ],
)
def test_an_invalid_query_names_its_fault(small, body, saying):
    small.try_query(**body).refused(saying=saying)


def test_a_feature_that_is_not_built_is_a_400_that_names_it(namespace):
    schema = {"text": {"type": "string", "full_text_search": {"tokenizer": "word_v2"}}}
    namespace.try_write(upsert_rows=[{"id": 1}], schema=schema).refused(400, saying="`word_v2` is not supported")


def test_order_by_is_another_name_for_rank_by(small):
    query = {"order_by": ["id", "desc"], "top_k": 2}
    expected = small.query(rank_by=["id", "desc"], top_k=2)["rows"]
    assert expected != small.query(top_k=2)["rows"]
    assert small.query(**query, rank_by=None)["rows"] == expected
    assert small.query(queries=[query])["results"] == [{"rows": expected}]
    small.try_query(**query, rank_by=["id", "desc"]).refused(400, saying="only one")
    small.try_query(**query, aggregate_by={"n": ["Count"]}).refused(400, saying="order_by")
    small.try_query(queries=[query], order_by=["id", "asc"]).refused(400, saying="order_by")
