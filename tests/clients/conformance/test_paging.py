"""Pages of a ranking by distance that follow a cursor."""

import pytest
from wire import COSINE, EUCLIDEAN


def walk(namespace, size, **query):
    rows, after = [], None
    while page := namespace.query(top_k=size, after=after, **query)["rows"]:
        rows += page
        after = {"$dist": page[-1]["$dist"], "id": page[-1]["id"]}
        assert len(rows) <= 1000
    return rows


@pytest.mark.parametrize("metric", [COSINE, EUCLIDEAN])
@pytest.mark.parametrize("id_type, make_id", [("uint", int), ("string", str), ("uuid", "{:032x}".format)])
def test_pages_that_follow_a_cursor_make_up_the_whole_ranking(namespace, metric, id_type, make_id):
    rows = [{"id": make_id(n), "vector": [n % 9 / 7, 0.3], "odd": n % 2} for n in range(60)]
    namespace.write(upsert_rows=rows, schema={"id": id_type}, **metric)
    for method, size, filters in [("ANN", 1, None), ("ANN", 4, ["odd", "Eq", 1]), ("kNN", 10, None)]:
        query = {"rank_by": ["vector", method, [1 / 7, 0.3]], "filters": filters}
        query["compute_attributes"] = {"is_odd": ["odd", "Eq", 1]} if size == 10 else None
        assert walk(namespace, size, **query) == namespace.query(top_k=100, **query)["rows"]


def test_a_write_between_two_pages_shifts_no_row(namespace):
    namespace.write(upsert_rows=[{"id": n, "vector": [n, 0]} for n in range(1, 7)], **EUCLIDEAN)
    query = {"rank_by": ["vector", "ANN", [0, 0]], "top_k": 2}
    last = namespace.query(**query)["rows"][-1]
    namespace.write(deletes=[1, 2], upsert_rows=[{"id": 9, "vector": [0, 0]}])
    assert namespace.ids(after=last, **query) == [3, 4]
    assert namespace.ids(after=last, offset=3, **query) == [6]


def test_a_distance_beyond_32_bits_is_shown_and_can_be_a_cursor(namespace):
    sizes = [0, 2.0**-80, 2.0**-79, 1, 2.0**65, 2.0**66]
    namespace.write(upsert_rows=[{"id": 9 - n, "vector": [size, 0]} for n, size in enumerate(sizes)], **EUCLIDEAN)
    for method in "ANN", "kNN":
        again = {"again": ["vector", "VectorDist", [0, 0]]}
        rows = walk(namespace, 1, rank_by=["vector", method, [0, 0]], compute_attributes=again)
        assert [(row["$dist"], row["again"]) for row in rows] == [(size**2, size**2) for size in sizes]


def test_a_cursor_that_cannot_be_followed_is_refused(plain):
    plain.write(upsert_rows=[{"id": 1, "vector": [1, 0], "n": 1}], **EUCLIDEAN)
    query, after = {"rank_by": ["vector", "ANN", [0, 0]], "limit": 1}, {"$dist": 1, "id": 1}
    for wrong in [{"id": 1}, {"$dist": 1}, [1, 1], *({**after, **it} for it in [{"$dist": -1}, {"$dist": "1"}, {"id": "1"}, {"id": None}, {"n": 1}])]:
        plain.try_query(after=wrong, **query).refused(saying="after")
    for other in [{"rank_by": ["n", "asc"]}, {"limit": {"total": 1, "per": {"attributes": ["n"], "limit": 1}}}]:
        plain.try_query(after=after, **{**query, **other}).refused(400, saying="`after`")
    plain.try_query(after=after, aggregate_by={"n": ["Count"]}).refused(400, saying="`after`")
    plain.try_query(after=after, queries=[query, query], rerank_by=["RRF"]).refused(400, saying="`after`")
