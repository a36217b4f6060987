"""Pages of results, polls, and the other kinds of search, through the official Python SDK."""

import os
import uuid

import pytest
import turbopuffer
from turbopuffer import Turbopuffer

CLIENT = Turbopuffer(base_url=os.environ["FRESHET_URLS"].split(",")[0])
pytestmark = pytest.mark.skipif(turbopuffer.__version__.startswith("1."), reason="1.x has no such calls")


@pytest.fixture
def namespace():
    return CLIENT.namespace(f"search-{uuid.uuid4().hex}")


def ids(namespace, rank_by, limit=9, **options):
    return [row.id for row in namespace.query(rank_by=rank_by, limit=limit, **options).rows]


def test_a_page_has_fused_rows_a_facet_near_copies_left_out_and_a_profile(namespace):
    vectors, kinds = [[1, 0], [1, 0.001], [1, 1], [0, 1]], ["lease", "lease", "lease", "memo"]
    namespace.write(
        upsert_columns={"id": [0, 1, 2, 3], "vector": vectors, "kind": kinds, "text": ["rent", "rent", "rent", "notice"]},
        schema={"text": {"type": "string", "full_text_search": True}},
        distance_metric="cosine_distance",
    )
    facet = {"aggregate_by": {"n": ("Count",)}, "group_by": ["kind"], "order_by": ("n", "desc"), "limit": 1}
    page = namespace.multi_query(
        queries=[{"rank_by": ("vector", "ANN", [1, 0]), "limit": 9}, {"rank_by": ("text", "BM25", "rent"), "limit": 9}, facet],
        rerank_by=("RRF",),
        limit={"total": 9, "distinct": {"vector": "vector", "min_dist": 0.01}},
        extra_body={"profile": True},
    )
    assert [row.id for row in page.results[0].rows] == [0, 2, 3]
    assert page.results[1].aggregation_groups == [{"kind": "lease", "n": 3}]
    assert page.profile[-1]["step"] == "collapse"
    assert namespace.query(**facet, offset=1).aggregation_groups == [{"kind": "memo", "n": 1}]
    assert ids(namespace, ("vector", "ANN", [1, 0]), extra_body={"max_dist": 0.1}) == [0, 1]
    assert ids(namespace, ("vector", "ANN", {"like": [2], "unlike": [0]}), limit=1) == [3]


def test_a_poll_finds_the_new_row_and_its_namespace(namespace):
    namespace.write(upsert_rows=[{"id": 1}])
    seen = namespace.query(rank_by=("$written_at", "desc"), limit=1, include_attributes=["$written_at"]).rows[0]["$written_at"]
    namespace.write(upsert_rows=[{"id": 2}])
    assert ids(namespace, ("$written_at", "asc"), filters=("$written_at", "Gt", seen)) == [2]
    assert [it.id for it in CLIENT.namespaces(prefix=namespace.id, extra_query={"changed_since": seen})] == [namespace.id]


def test_sparse_vectors_and_multi_vectors(namespace):
    namespace.write(
        upsert_rows=[
            {"id": 1, "terms": {"rent": 1.0}, "tokens": [[1, 0], [0, 1]]},
            {"id": 2, "terms": {"rent": 0.5, "due": 2.0}, "tokens": [[1, 0]]},
        ],
        schema={
            "terms": {"type": "{}f16", "sparse_knn": {"distance_metric": "dot_product"}},
            "tokens": {"type": "[][2]f32", "ann": {"late_interaction": True}},
        },
        distance_metric="cosine_distance",
    )
    rows = namespace.query(rank_by=("terms", "SparseKNN", {"rent": 1, "due": 1}), limit=9, include_attributes=["terms"]).rows
    assert [(row.id, row["$dist"], row["terms"]) for row in rows] == [(2, 2.5, {"rent": 0.5, "due": 2}), (1, 1, {"rent": 1})]
    assert ids(namespace, ("tokens", "ANN", [[1, 0], [0, 1]])) == [1, 2]


@pytest.mark.parametrize(
    ("tokenizer", "word", "texts"),
    [("nori", "계약서", ["계약서를 읽다", "임대료"]), ("kuromoji", "東京", ["東京の会社", "京都の東"]), ("smartcn", "合同", ["签订合同", "同意合作"])],
)
def test_east_asian_text_is_searched_by_its_words(namespace, tokenizer, word, texts):
    schema = {"text": {"type": "string", "full_text_search": {"tokenizer": tokenizer}}}
    namespace.write(upsert_columns={"id": [1, 2], "text": texts}, schema=schema)
    assert ids(namespace, ("text", "BM25", word)) == [1]
