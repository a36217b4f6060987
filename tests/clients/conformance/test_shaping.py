"""Sort keys, limits on groups, groups, computed attributes, `bytes`, `i8` and dropping, through the official SDK."""

import base64

import pytest
import turbopuffer
from wire import URLS

ROWS = [
    {"id": 1, "vector": [1, 0], "court": "appeals", "year": 2020, "tags": ["a", "b", "a"], "text": "duty"},
    {"id": 2, "vector": [2, 0], "court": "appeals", "year": 1990, "tags": [], "text": "duty of care"},
    {"id": 3, "vector": [3, 0], "court": "supreme", "year": 2020, "tags": ["b"], "text": "a breach of duty"},
    {"id": 4, "vector": [4, 0], "year": 2020, "text": "silence"},
]


@pytest.fixture
def cases(namespace):
    schema = {"text": {"type": "string", "full_text_search": True}}
    namespace.write(upsert_rows=ROWS, schema=schema, distance_metric="euclidean_squared")
    return turbopuffer.Turbopuffer(base_url=URLS[-1], max_retries=0).namespace(namespace.name)


def ids(reply):
    return [row.id for row in reply.rows]


def test_several_sort_keys(cases):
    assert ids(cases.query(rank_by=[("year", "desc"), ("court", "desc")], top_k=2)) == [3, 1]
    assert ids(cases.query(rank_by=[("court", "asc"), ("year", "asc")], top_k=9)) == [4, 2, 1, 3]


def test_a_limit_for_each_group_under_every_ranking(cases):
    limit = {"total": 9, "per": {"attributes": ["court"], "limit": 1}}
    assert ids(cases.query(rank_by=("vector", "ANN", [2.1, 0]), limit=limit)) == [2, 3, 4]
    assert ids(cases.query(rank_by=("text", "BM25", "duty"), limit=limit)) == [1, 3]
    [row] = cases.query(rank_by=("id", "desc"), limit=limit, offset=2).rows
    assert row.to_dict() == {"id": 2}


def test_least_and_greatest_values_and_counts_of_values(cases):
    asked = {"least": ("Min", "year"), "greatest": ("Max", "court"), "tagged": ("Count", "tags")}
    assert cases.query(aggregate_by=asked).aggregations == {"least": 1990, "greatest": "supreme", "tagged": 3}
    nothing = cases.query(aggregate_by=asked, filters=("id", "Gt", 9)).aggregations
    assert nothing == {"least": None, "greatest": None, "tagged": 0}


def test_groups(cases):
    groups = lambda *keys, **rest: cases.query(aggregate_by={"n": ("Count",)}, group_by=keys, **rest).aggregation_groups
    assert groups("court") == [{"court": None, "n": 1}, {"court": "appeals", "n": 2}, {"court": "supreme", "n": 1}]
    assert groups("year", "court", top_k=1) == [{"year": 1990, "court": "appeals", "n": 1}]
    by_tag = groups({"tag": ("ForEachUnique", "tags")})
    assert by_tag == [{"tag": None, "n": 1}, {"tag": "a", "n": 1}, {"tag": "b", "n": 2}]


def test_computed_attributes_survive_fusion(cases):
    keywords = ("text", "BM25", "duty")
    scores = {row.id: row["$dist"] for row in cases.query(rank_by=keywords, top_k=9).rows}
    computed = {"score": keywords, "recent": ("year", "Gt", 2000), "far": ("vector", "VectorDist", [0, 0])}
    queries = [
        {"rank_by": ("id", "asc"), "top_k": 9, "compute_attributes": computed},
        {"rank_by": ("id", "asc"), "top_k": 9, "compute_attributes": {"far": ("id", "Eq", 1)}},
    ]
    with pytest.raises(turbopuffer.BadRequestError, match="two different values as `far`"):
        cases.multi_query(queries=queries, rerank_by=("RRF",))
    queries[1]["compute_attributes"] = {"far": computed["far"]}
    [fused] = cases.multi_query(queries=queries, rerank_by=("RRF",)).results
    found = [(row["score"], row["recent"], row["far"]) for row in fused.rows]
    assert found == [(scores.get(row["id"], 0), row["year"] > 2000, row["id"] ** 2) for row in ROWS]


def test_fuzzy_matches_are_highlighted_without_a_text_index(namespace):
    text = "Née Smyth signed. Nobody else did. Mr Smithe and Ms Smith saw it."
    namespace.write(upsert_rows=[{"id": 1, "text": text}], schema={"text": {"type": "string", "fuzzy": True}})
    near = ["Fuzzy", "Smithe", {"max_edit_distance": [{"min_query_chars": 6, "distance": 1}]}]
    for options in [{}, {"rank_fragments_by": ["$fragment", *near]}]:
        computed = {"why": ["Highlight", "text", {"include_offsets": "codepoints", **options}]}
        [row] = namespace.query(rank_by=["text", *near], top_k=1, compute_attributes=computed)["rows"]
        [fragment] = row["why"]
        assert [text[start:end] for start, end in fragment["match_ranges"]] == ["Smithe", "Smith"]


def test_a_whole_array_can_be_compared(cases):
    find = lambda *filter: ids(cases.query(rank_by=("id", "asc"), filters=filter, top_k=9))
    assert find("tags", "Eq", ["a", "b", "a"]) == [1] and find("tags", "Eq", ["a", "b"]) == []
    assert find("tags", "Eq", []) == [2] and find("tags", "NotEq", ["b"]) == [1, 2, 4]


def test_a_dropped_attribute_is_gone_at_once_and_its_name_can_return(cases, namespace):
    cases.update_schema(schema={"court": {"drop": True}, "unknown": {"drop": True}})
    assert "court" not in namespace.schema() and all("court" not in row for row in namespace.rows())
    namespace.try_query(top_k=1, filters=["court", "Eq", "appeals"]).refused(saying="not found")
    namespace.write(patch_rows=[{"id": 2, "court": 9}])
    assert [row.get("court") for row in namespace.rows()] == [None, 9, None, None]
    assert namespace.ids(filters=["court", "Eq", None]) == [1, 3, 4]
    assert [row["year"] for row in namespace.rows()] == [row["year"] for row in ROWS]


def test_bytes_come_back_as_they_were_and_are_never_compared(namespace):
    blob = base64.b64encode(bytes(range(256))).decode()
    namespace.write(upsert_rows=[{"id": 1, "blob": blob}, {"id": 2, "blob": ""}], schema={"blob": "bytes"})
    assert namespace.rows() == [{"id": 1, "blob": blob}, {"id": 2, "blob": ""}]
    namespace.try_write(upsert_rows=[{"id": 3, "blob": "not base64"}]).refused()
    namespace.try_query(top_k=1, filters=["blob", "Eq", blob]).refused(saying="not filterable")
    namespace.try_query(aggregate_by={"n": ["Min", "blob"]}).refused(saying="bytes")


def test_i8_vectors_hold_only_whole_numbers(namespace):
    schema = {"vector": {"type": "[2]i8", "ann": True}}
    namespace.write(upsert_rows=[{"id": 1, "vector": [-128, 127]}], schema=schema, distance_metric="euclidean_squared")
    assert namespace.rows(rank_by=["vector", "ANN", [-128, 125]]) == [{"id": 1, "$dist": 4, "vector": [-128, 127]}]
    assert base64.b64decode(namespace.rows(vector_encoding="base64")[0]["vector"]) == b"\x80\x7f"
    for vector in [[128, 0], [0.5, 0]]:
        namespace.try_write(upsert_rows=[{"id": 2, "vector": vector}]).refused(saying="whole numbers")
        namespace.try_query(top_k=1, rank_by=["vector", "ANN", vector]).refused(saying="whole numbers")


def test_a_query_says_when_the_last_write_that_it_saw_was_made(plain):
    plain.write(upsert_rows=[{"id": 1}])
    assert plain.query(top_k=1)["performance"]["last_included_write_at"] == plain.metadata()["last_write_at"]
