"""Embedding and reranking through the official SDK, against what the models say when asked directly."""

import json
from pathlib import Path

import numpy as np
import pytest
import turbopuffer

CONTRACTS = Path(__file__).parents[3] / "examples/contracts"
TEXTS = [it.strip() for path in sorted(CONTRACTS.glob("*.txt")) for it in path.read_text().split("\n\n")]
QUESTION = "How can a party cancel the agreement?"


def vectors_of(models, texts):
    reply = models.post("/v1/embeddings", {"model": "sentence-transformers/all-MiniLM-L6-v2", "input": texts})
    return np.array([it["embedding"] for it in reply["data"]])


def create(cluster, name, model, texts=TEXTS):
    namespace = cluster.clients[0].namespace(name)
    schema = {"text": {"type": "string", "embed": model, "full_text_search": True}}
    return namespace, namespace.write(upsert_columns={"id": list(range(len(texts))), "text": texts}, schema=schema)


def all_rows(namespace):
    return [row.to_dict() for row in namespace.query(rank_by=("id", "asc"), limit=1000, include_attributes=True).rows]


def test_a_search_by_text_gives_the_distances_of_the_models_own_vectors(cluster, models):
    namespace, written = create(cluster, "search", "minilm")
    assert written.performance.embedding_tokens > len(TEXTS)
    embed = namespace.schema()["text"].embed
    assert (embed.model, embed.attribute, embed.dims) == ("minilm", "embed_text", 384)
    distances = 1 - vectors_of(models, TEXTS) @ vectors_of(models, [QUESTION])[0]
    for client in cluster.clients:
        for rank_by in [("text", "ANN", ("Embed", QUESTION)), ("embed_text", "kNN", ("Embed", QUESTION, {"model": "minilm"}))]:
            found = client.with_options(compression=True).namespace("search").query(rank_by=rank_by, limit=5)
            assert [row.id for row in found.rows] == list(distances.argsort()[:5])
            assert [row["$dist"] for row in found.rows] == pytest.approx(np.sort(distances)[:5], abs=1e-3)
            assert found.performance.embedding_tokens > 0
    assert "embed_text" in namespace.explain_query(rank_by=("text", "ANN", ("Embed", QUESTION)), limit=1).plan_text
    assert namespace.recall(rank_by=("text", "ANN", ("Embed", QUESTION)), top_k=3).avg_recall == 1


def test_reranked_rows_have_the_models_own_scores(cluster, models):
    namespace, _ = create(cluster, "rerank", "minilm")
    asked = {"model": "cross-encoder/ms-marco-MiniLM-L6-v2", "query": QUESTION, "documents": TEXTS}
    scores = np.array([it["relevance_score"] for it in models.post("/v1/rerank", asked)["results"]])
    rerank_by = {"model": "minilm-reranker", "attribute": "text", "query": QUESTION}
    rows = namespace.query(rank_by=("id", "asc"), limit=99, include_attributes=["text"], rerank_by=rerank_by).rows
    assert [row.id for row in rows] == list((-scores).argsort())
    assert [row["$dist"] for row in rows] == pytest.approx(sorted(scores, reverse=True), abs=1e-4)
    rankings = [("text", "ANN", ("Embed", QUESTION)), ("text", "BM25", QUESTION)]
    queries = [{"rank_by": ranking, "limit": 99, "include_attributes": True} for ranking in rankings]
    [page] = namespace.multi_query(queries=queries, rerank_by=rerank_by, limit={"total": 3}, offset=1).results
    assert [row.id for row in page.rows] == [row.id for row in rows[1:4]]


def test_an_endpoints_secrets_reach_no_reply_or_log(cluster, provider, monkeypatch):
    namespace, _ = create(cluster, "secrets", "hosted", TEXTS[:2])
    before, impatient = all_rows(namespace), cluster.clients[1].with_options(max_retries=0).namespace("secrets")
    seen = []
    for failure, status in [(500, 503), (401, 503), (302, 503), ("hang up", 503), (429, 429), (400, 400)]:
        monkeypatch.setattr(provider, "before", lambda request, failure=failure: failure)
        for call in [
            lambda: impatient.write(upsert_rows=[{"id": 9, "text": "new"}], deletes=[0]),
            lambda: impatient.query(rank_by=("text", "ANN", ("Embed", "new")), limit=1),
        ]:
            with pytest.raises(turbopuffer.APIStatusError) as raised:
                call()
            assert raised.value.status_code == status
            seen.append(raised.value.response.text)
    assert all_rows(namespace) == before
    logs = "".join(path.read_text() for path in cluster.folder.rglob("*.log"))
    assert "a call to a model failed" in logs
    assert not any(secret in text for secret in provider.secrets for text in [logs, *seen])

    # The SDK's own resend gets through.
    failures = iter([503])
    monkeypatch.setattr(provider, "before", lambda request: next(failures, None))
    assert namespace.write(upsert_rows=[{"id": 9, "text": "new"}]).rows_affected == 1


def test_an_export_is_imported_with_its_vectors_and_a_file_of_texts_is_embedded(cluster, provider, monkeypatch, tmp_path):
    namespace, _ = create(cluster, "exported", "hosted")
    (tmp_path / "rows.ndjson").write_text(cluster.tool("export", "exported").stdout)
    asked = []
    monkeypatch.setattr(provider, "before", lambda request: asked.extend(set(request["input"]) - {"sample"}))
    for flags in [["--dry-run"], []]:
        cluster.tool("import", "imported", tmp_path / "rows.ndjson", *flags).check_returncode()
    imported = cluster.clients[1].namespace("imported")
    assert (all_rows(imported), imported.schema(), asked) == (all_rows(namespace), namespace.schema(), [])

    (tmp_path / "texts.ndjson").write_text(json.dumps({"id": 99, "text": "A cat."}))
    cluster.tool("import", "imported", tmp_path / "texts.ndjson").check_returncode()
    assert imported.query(rank_by=("text", "ANN", ("Embed", "kitten")), limit=1).rows[0].id == 99
    assert asked == ["passage: A cat.", "query: kitten"]


def test_the_tool_fills_old_rows_beside_writers_and_goes_on_after_a_failure(cluster, models, provider, monkeypatch):
    namespace, _ = create(cluster, "migrated", "minilm", [f"old {number}" for number in range(40)])
    namespace.write(upsert_rows=[{"id": 40}])
    old_schema = {"text": {"type": "string", "embed": "minilm"}}
    command = ["embed", "--text", "text", "--model", "hosted", "--into", "v2", "--batch-rows", "10", "--concurrency", "1"]
    asked = []

    def before(request):
        asked.extend(request["input"])
        if "passage: old 0" in request["input"]:
            # The tool has read these rows, and is about to patch them.
            changes = {"patch_rows": [{"id": 1, "text": "patched"}, {"id": 2, "text": None}], "deletes": [4]}
            namespace.write(upsert_rows=[{"id": 3, "text": "replaced"}], schema=old_schema, **changes)
        return 500 if "passage: old 20" in request["input"] else None

    monkeypatch.setattr(provider, "before", before)
    stopped = cluster.tool(*command, "migrated", "--patience", "1")
    assert stopped.returncode == 1 and "stopped after 16 rows" in stopped.stderr, stopped.stderr

    asked.clear()
    monkeypatch.setattr(provider, "before", lambda request: asked.extend(request["input"]))
    cluster.clients[0].namespace("migrated-hold").branch_from(source_namespace="migrated", extra_body={"read_only": True})
    ended = cluster.tool(*command, "--prefix", "migrated")
    assert ended.returncode == 0 and "embedded 20 rows" in ended.stderr and "read-only" in ended.stderr, ended.stderr
    assert sorted(asked) == [f"passage: old {number}" for number in range(20, 40)]

    rows = all_rows(namespace)
    assert [row for row in rows if "text" not in row] == [{"id": 2}, {"id": 40}]
    rows = [row for row in rows if "text" in row]
    assert [row["text"] for row in rows[:4]] == ["old 0", "patched", "replaced", "old 5"]
    for vector, prefix in [("embed_text", ""), ("v2", "passage: ")]:
        expected = vectors_of(models, [prefix + row["text"] for row in rows])
        assert np.array([row[vector] for row in rows]) == pytest.approx(expected, abs=1e-3)
    assert len(namespace.schema()["text"].embed) == 2


def test_a_token_holds_a_search_by_text_and_its_reranking_to_its_filter(cluster):
    create(cluster, "filtered", "minilm")
    asked = {"namespace": "filtered", "filters": ["id", "In", [1, 3, 5]]}
    token = cluster.clients[0].post("/v1/tokens", body=asked, cast_to=object)["token"]
    found = cluster.clients[1].with_options(api_key=token, compression=True).namespace("filtered").query(
        rank_by=("text", "ANN", ("Embed", QUESTION)),
        limit=99,
        include_attributes=True,
        rerank_by={"model": "minilm-reranker", "attribute": "text", "query": QUESTION},
    )
    assert sorted(row.id for row in found.rows) == [1, 3, 5]
    assert found.performance.approx_namespace_size == 0 < found.performance.embedding_tokens
