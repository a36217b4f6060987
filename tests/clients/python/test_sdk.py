"""The official Python SDK, unmodified. This runs under both 3.x and 1.x."""

import asyncio
import itertools
import os
import uuid
from datetime import datetime, timezone

import pytest
import turbopuffer
from turbopuffer import AsyncTurbopuffer, Turbopuffer

URLS = os.environ["FRESHET_URLS"].split(",")
ROWS = [
    {"id": 1, "vector": [0.7, 0.1], "court": "appeals", "year": 2019, "tags": ["tax"]},
    {"id": 2, "vector": [1, 1], "court": "supreme", "year": 2024, "tags": ["tax", "land"]},
    {"id": 3, "vector": [0.0, 1.0]},
]


@pytest.fixture
def name():
    return f"sdk-{uuid.uuid4().hex}"


@pytest.fixture
def through(name):
    """One namespace, through each node. With no retries, a refusal cannot pass unseen."""
    return [Turbopuffer(base_url=url, max_retries=0).namespace(name) for url in URLS]


@pytest.fixture
def namespace(through):
    through[0].write(upsert_rows=ROWS, distance_metric="euclidean_squared")
    return through[-1]


def test_each_change_through_one_node_is_found_at_once_through_every_other(through):
    for id, writer in enumerate(through):
        changes = [
            ({"upsert_rows": [{"id": id, "vector": [1.0, 0.0], "state": "new"}]}, [(0, "new")]),
            ({"upsert_rows": [{"id": id, "vector": [3.0, 0.0], "state": "moved"}]}, [(4, "moved")]),
            ({"patch_rows": [{"id": id, "state": "patched"}]}, [(4, "patched")]),
            ({"deletes": [id]}, []),
        ]
        for change, expected in changes:
            assert writer.write(**change, distance_metric="euclidean_squared").rows_affected == 1
            for reader in through:
                rows = reader.query(
                    rank_by=("vector", "ANN", [1.0, 0.0]), top_k=5, include_attributes=["state"]
                ).rows
                assert [(row["$dist"], row["state"]) for row in rows] == expected


def test_queries(namespace):
    filters = ("And", [("tags", "Contains", "tax"), ("year", "Lt", 2020)])
    for encoding, vector in [("float", [0.7, 0.1]), ("base64", "MzMzP83MzD0=")]:
        reply = namespace.query(
            rank_by=("vector", "ANN", [1.0, 1.0]),
            top_k=3,
            filters=filters,
            include_attributes=True,
            vector_encoding=encoding,
        )
        [row] = reply.rows
        assert (row.id, row["court"], row.vector) == (1, "appeals", vector)
        assert reply.performance.approx_namespace_size == 3
        assert reply.billing.billable_logical_bytes_returned > 0
    queries = [
        {"rank_by": ("year", "desc"), "limit": 2},
        {"aggregate_by": {"n": ("Count",), "sum": ("Sum", "year")}},
    ]
    ordered, aggregated = namespace.multi_query(queries=queries, consistency={"level": "eventual"}).results
    assert [row.id for row in ordered.rows] == [2, 1]
    assert aggregated.aggregations == {"n": 3, "sum": 4043}


def test_conditions_columns_and_filters_in_writes(namespace):
    reply = namespace.write(
        upsert_columns={"id": [1, 2], "vector": [[0.5, 0.5], [1, 2]], "year": [2020, 2020]},
        upsert_condition=("year", "Lt", {"$ref_new": "year"}),
        delete_by_filter=("year", "Eq", None),
        patch_by_filter={"filters": ("court", "Eq", "supreme"), "patch": {"final": True}},
        return_affected_ids=True,
    )
    assert (reply.upserted_ids, reply.patched_ids, reply.deleted_ids) == ([1], [2], [3])


def test_python_values(through):
    id, at = uuid.uuid4(), datetime(2024, 3, 2, 1, 2, 3, 456789, timezone.utc)
    schema = {
        "id": "uuid",
        "at": "datetime",
        "text": {"type": "string", "full_text_search": {"stemming": True}},
    }
    through[0].write(upsert_rows=[{"id": str(id), "at": at, "text": "é"}], schema=schema)
    [row] = (
        through[1]
        .query(rank_by=("at", "asc"), top_k=1, filters=("at", "Eq", at), include_attributes=True)
        .rows
    )
    assert (row.id, row["at"], row["text"]) == (str(id), "2024-03-02T01:02:03.456789000Z", "é")
    # Version 1 of the SDK does not know the default tokenizer, so it leaves the options as a dict.
    assert dict(through[1].schema()["text"].full_text_search)["stemming"] is True


def test_managing_a_namespace(namespace, name):
    client = Turbopuffer(base_url=URLS[0])
    assert namespace.exists() and namespace.schema()["court"].filterable
    assert not namespace.update_schema(schema={"court": {"type": "string", "filterable": False}})[
        "court"
    ].filterable
    metadata = namespace.metadata()
    assert metadata.approx_row_count == 3 and isinstance(metadata.created_at, datetime)
    assert metadata.index.status in ("updating", "up-to-date")
    assert namespace.hint_cache_warm().status == "ACCEPTED"
    assert namespace.recall(num=2, top_k=2).avg_recall == 1
    assert client.namespace(f"{name}-copy").write(copy_from_namespace=name).rows_affected == 3
    assert [each.id for each in client.namespaces(prefix=name, page_size=1)] == [name, f"{name}-copy"]
    assert namespace.delete_all().status == "OK"
    assert not namespace.exists()


needs_3 = pytest.mark.skipif(turbopuffer.__version__.startswith("1."), reason="1.x has no such call")


@needs_3
def test_a_legal_hold_is_a_branch_made_read_only(namespace, name):
    client = Turbopuffer(base_url=URLS[-1], max_retries=0)
    hold, deeper, copy = (client.namespace(f"{name}-{each}") for each in ["hold", "deeper", "copy"])
    ids = lambda each: [row.id for row in each.query(rank_by=("id", "asc"), top_k=10).rows]
    reply = hold.branch_from(source_namespace=name)
    assert (reply.rows_affected, reply.message) == (0, "namespace branch successful")
    metadata = hold.update_metadata(read_only=True)
    assert metadata.read_only and metadata.branching == {"parent": name, "depth": 1}
    for change in [
        lambda: hold.write(deletes=[1]),
        lambda: hold.update_schema(schema={"judge": "string"}),
        hold.delete_all,
    ]:
        with pytest.raises(turbopuffer.BadRequestError, match="Writes not permitted. This namespace is read-only."):
            change()

    namespace.write(deletes=[1])
    assert (ids(namespace), ids(hold)) == ([2, 3], [1, 2, 3])
    namespace.delete_all()
    assert ids(hold) == [1, 2, 3]

    # Copies and branches inherit `read_only`, but not pinning.
    metadata = hold.update_metadata(pinning=True)
    assert metadata.read_only and metadata.pinning.replicas == 1
    deeper.write(branch_from_namespace=f"{name}-hold")
    copy.copy_from(source_namespace=f"{name}-hold", dest_encryption={"mode": "default"})
    assert deeper.metadata().branching == {"parent": f"{name}-hold", "depth": 2}
    assert "branching" not in copy.metadata().model_extra
    for each in [deeper, copy]:
        assert each.metadata().read_only and each.metadata().pinning is None

    assert hold.update_metadata(read_only=False, pinning=False).read_only is None
    hold.write(deletes=[2])
    with pytest.raises(turbopuffer.BadRequestError, match="already has documents"):
        hold.branch_from(source_namespace=f"{name}-copy")
    hold.delete_all()
    assert ids(deeper) == [1, 2, 3]


@needs_3
def test_sharding_is_echoed_and_neither_it_nor_encryption_can_be_changed(name):
    client = Turbopuffer(base_url=URLS[0], max_retries=0)
    namespace, same, other = (client.namespace(f"{name}{each}") for each in ["", "-same", "-other"])
    for _ in range(2):
        namespace.write(upsert_rows=[{"id": 1}], sharding={"num_shards": 4}, encryption={"mode": "default"})
    with pytest.raises(turbopuffer.BadRequestError, match="cannot be changed"):
        namespace.write(upsert_rows=[{"id": 2}], sharding={"num_shards": 5})
    with pytest.raises(turbopuffer.BadRequestError, match="fixed by a namespace's first write"):
        namespace.write(upsert_rows=[{"id": 2}], encryption={"mode": "customer-managed", "key_name": "key"})
    same.write(copy_from_namespace=name)
    other.write(copy_from_namespace=name, sharding={"num_shards": 8})
    assert [each.metadata().sharding.num_shards for each in [namespace, same, other]] == [4, 4, 8]
    assert namespace.metadata().approx_row_count == 1


def test_several_vectors(name):
    namespace = Turbopuffer(base_url=URLS[0], max_retries=0).namespace(name)
    namespace.write(
        upsert_rows=[{"id": 1, "title": [1, 0], "body": [0, 0, 2]}, {"id": 2, "title": [0, 1], "body": [2, 0, 0]}],
        schema={"title": {"type": "[2]f16", "ann": True}, "body": {"type": "[3]f32", "ann": True}},
        distance_metric="euclidean_squared",
    )
    by_title, by_body = namespace.multi_query(
        queries=[
            {"rank_by": ("title", "ANN", [1, 0]), "top_k": 1, "include_attributes": ["body"]},
            {"rank_by": ("body", "ANN", [1, 0, 0]), "top_k": 1, "include_attributes": ["title"]},
        ]
    ).results
    assert [(row.id, row["$dist"], row["body"]) for row in by_title.rows] == [(1, 0, [0, 0, 2])]
    assert [(row.id, row["$dist"], row["title"]) for row in by_body.rows] == [(2, 1, [0, 1])]
    assert namespace.schema()["title"].type == "[2]f16"
    assert namespace.recall(num=2, top_k=1).avg_recall == 1


def test_errors_become_the_right_exceptions(namespace, name):
    with pytest.raises(turbopuffer.AuthenticationError):
        Turbopuffer(base_url=URLS[0], api_key="wrong").namespace(name).schema()
    with pytest.raises(turbopuffer.NotFoundError):
        Turbopuffer(base_url=URLS[0]).namespace(f"{name}-not").query(rank_by=("id", "asc"), top_k=1)
    with pytest.raises(turbopuffer.BadRequestError, match="full_text_search"):
        namespace.query(rank_by=("court", "BM25", "appeals"), top_k=1)
    with pytest.raises(turbopuffer.UnprocessableEntityError, match="expected a sequence"):
        namespace.write(upsert_rows={"id": 1})


def test_compression_and_a_hard_coded_region(name):
    client = Turbopuffer(region="gcp-us-central1", base_url=URLS[0] + "/{region}/..", compression=True)
    client.namespace(name).write(upsert_rows=[{"id": 1, "text": "long " * 1000}])
    [row] = client.namespace(name).query(rank_by=("id", "asc"), top_k=1, include_attributes=True).rows
    assert row["text"] == "long " * 1000


def test_the_asynchronous_client_with_many_first_writes_at_once(name):
    async def run():
        clients = [AsyncTurbopuffer(base_url=url, max_retries=0) for url in URLS]
        nodes = itertools.cycle(client.namespace(name) for client in clients)
        await asyncio.gather(
            *(next(nodes).write(upsert_rows=[{"id": id, f"a{id}": id}]) for id in range(100))
        )
        reply = await next(nodes).query(rank_by=("id", "asc"), top_k=100, include_attributes=True)
        await asyncio.gather(*(client.close() for client in clients))
        return [row[f"a{row.id}"] for row in reply.rows]

    assert asyncio.run(run()) == list(range(100))
