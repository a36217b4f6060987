"""Ordinary metadata and whole documents, through the official Python SDK."""

import os
import uuid

import pytest
import turbopuffer
from turbopuffer import Turbopuffer

URL = os.environ["FRESHET_URLS"].split(",")[0]


@pytest.fixture
def namespace():
    return Turbopuffer(base_url=URL).namespace(f"metadata-{uuid.uuid4().hex}")


def ids(namespace, filters, **options):
    return [row.id for row in namespace.query(rank_by=("id", "asc"), top_k=10, filters=filters, **options).rows]


def test_what_a_document_loader_emits_needs_no_schema(namespace):
    url = "https://example.com/" + "a" * 400
    layout = {"points": [[0, 1.5], [2, 3]], "system": {"name": "pixels"}}
    namespace.write(upsert_rows=[{"id": url, "layout": layout, "confidence": 1, "links": []}])
    namespace.write(upsert_rows=[{"id": "b", "confidence": 0.5, "links": [{"text": "Rule 12"}]}])
    rows = namespace.query(rank_by=("confidence", "desc"), top_k=2, include_attributes=True).rows
    assert (rows[0].id, rows[0]["layout"], rows[0]["links"], rows[1]["links"]) == (url, layout, [], [{"text": "Rule 12"}])
    namespace.write(schema={"layout": {"type": "json", "paths": {"system.name": "string"}}})
    assert ids(namespace, ("layout.system.name", "Eq", "pixels")) == [url]
    assert namespace.schema()["layout"].type == "json"
    assert ids(namespace, ("sealed", "NotEq", True), extra_body={"unknown_attributes": "null"}) == ["b", url]


def test_a_late_version_raises_a_conflict_and_a_subquery_finds_whole_documents(namespace):
    def store(version, *words):
        namespace.write(
            delete_by_filter=("doc", "Eq", "lease"),
            upsert_rows=[{"id": id, "doc": "lease", "version": version, "word": word} for id, word in enumerate(words)],
            extra_body={"write_condition": {"none_match": ["version", "Gt", version]}},
        )

    store(2, "rent", "notice")
    with pytest.raises(turbopuffer.ConflictError, match="write_condition"):
        store(1, "rent", "waiver", "deposit")
    assert ids(namespace, ("doc", "In", {"$select": "doc", "filters": ("word", "Eq", "notice")})) == [0, 1]
