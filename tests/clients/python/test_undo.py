"""Undoing mistakes, legal holds and background copies, through the official Python SDK."""

import os
import time
import uuid

import pytest
import turbopuffer
from turbopuffer import Turbopuffer

URLS = os.environ["FRESHET_URLS"].split(",")
pytestmark = pytest.mark.skipif(turbopuffer.__version__.startswith("1."), reason="1.x has no such calls")


@pytest.fixture
def client():
    return Turbopuffer(base_url=URLS[0], max_retries=0)


@pytest.fixture
def name(client):
    name = f"undo-{uuid.uuid4().hex}"
    client.namespace(name).write(upsert_rows=[{"id": 1}, {"id": 2}])
    return name


def look(client, name):
    reply = client.namespace(name).query(rank_by=("id", "asc"), top_k=10).to_dict(mode="json")
    return [row["id"] for row in reply["rows"]], reply["performance"]["last_included_write_at"]


def finish(name, token):
    for url in URLS * 30:
        operation = Turbopuffer(base_url=url, max_retries=0).namespace(name).poll_copy_from(token)
        if operation.status == "finished":
            assert operation.start_time <= operation.finish_time
            return operation.result
        time.sleep(0.2)
    raise AssertionError("the copy never finished")


def test_the_stamp_of_a_query_gives_back_what_it_saw(client, name):
    source = client.namespace(name)
    assert source.update_metadata(extra_body={"retention_seconds": 3600}).retention_seconds == 3600
    _, then = look(client, name)
    source.write(delete_by_filter=("And", []), upsert_rows=[{"id": 3, "later": True}])
    for field in ["branch_from_namespace", "copy_from_namespace"]:
        copy = client.namespace(f"{name}-{field}")
        with pytest.raises(turbopuffer.BadRequestError, match=f"too early.*{then[:19]}"):
            copy.write(**{field: {"source_namespace": name, "as_of": "2001-01-01"}})
        with pytest.raises(turbopuffer.BadRequestError, match="`as_of` must be a time"):
            copy.write(**{field: {"source_namespace": name, "as_of": "Tuesday"}})
        copy.write(**{field: {"source_namespace": name, "as_of": then}})
        assert look(client, copy.id)[0] == [1, 2] and "later" not in copy.schema()
    assert "retention_seconds" not in source.update_metadata(extra_body={"retention_seconds": None}).model_extra


def test_a_deleted_namespace_comes_back_unless_its_name_is_in_use(client, name):

    def undelete(name):
        return client.post(f"/v1/namespaces/{name}/undelete", cast_to=object)

    client.namespace(name).delete_all()
    assert undelete(name) == {"status": "OK"}
    assert look(client, name)[0] == [1, 2]
    with pytest.raises(turbopuffer.ConflictError):
        undelete(name)
    client.namespace(name).update_metadata(extra_body={"read_only": True})
    with pytest.raises(turbopuffer.ConflictError):
        undelete(name)
    client.namespace(name).update_metadata(extra_body={"read_only": False})
    with pytest.raises(turbopuffer.NotFoundError):
        undelete(f"{name}-never")


def test_a_legal_hold_is_one_call_and_so_is_a_writable_copy_of_it(client, name):
    hold, restored = client.namespace(f"{name}-hold"), client.namespace(f"{name}-restored")
    hold.branch_from(source_namespace=name, extra_body={"read_only": True})
    with pytest.raises(turbopuffer.BadRequestError, match="read-only"):
        hold.delete_all()
    client.namespace(name).delete_all()
    restored.copy_from(source_namespace=hold.id, extra_body={"read_only": False})
    restored.write(deletes=[1])
    assert (look(client, hold.id)[0], look(client, restored.id)[0]) == ([1, 2], [2])


def test_a_copy_that_is_started_through_one_node_is_polled_through_any(client, name):
    copy = client.namespace(f"{name}-copy")

    def start(source, **options):
        return copy.start_copy_from(source_namespace=source, **options).token

    assert finish(copy.id, start(f"{name}-never")).error.status_code == 404
    # A resend under one key is the same copy.
    key = {"Idempotency-Key": str(uuid.uuid4())}
    for token in [start(name, extra_headers=key), start(name, extra_headers=key)]:
        assert finish(copy.id, token).success.rows_affected == 2
    assert look(client, copy.id)[0] == [1, 2]
    assert "already has documents" in finish(copy.id, start(name)).error.detail.error
    with pytest.raises(turbopuffer.BadRequestError, match="invalid namespace name"):
        start("a/b")
