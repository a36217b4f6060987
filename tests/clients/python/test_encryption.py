"""Customer-managed keys through the official SDK. This runs under both 3.x and 1.x."""

import os
import uuid

import pytest
import turbopuffer


def key(name, **more):
    return {"mode": "customer-managed", "key_name": f"arn:aws:kms:us-east-1:111122223333:key/{name}"} | more


def test_a_key_is_fixed_by_the_first_write_and_changed_by_a_copy():
    client = turbopuffer.Turbopuffer(base_url=os.environ["FRESHET_URLS"].split(",")[0], max_retries=0)
    name = f"keys-{uuid.uuid4().hex}"
    namespace, same, other, older = (client.namespace(name + each) for each in ["", "-same", "-other", "-older"])
    first = key(1, encryption_context={"client": "acme"})
    for _ in range(2):
        namespace.write(upsert_rows=[{"id": 1}], encryption=first)
    namespace.write(upsert_rows=[{"id": 2}])
    for another in [key(1), key(2), {"mode": "default"}]:
        with pytest.raises(turbopuffer.BadRequestError, match="copy the namespace"):
            namespace.write(upsert_rows=[{"id": 3}], encryption=another)
    same.write(copy_from_namespace=name)
    other.write(copy_from_namespace=name, encryption=key(2))
    older.write(upsert_rows=[{"id": 1}, {"id": 2}], encryption={"cmek": {"key_name": key(3)["key_name"]}})
    for each, expected in [(namespace, first), (same, first), (other, key(2)), (older, key(3))]:
        assert each.with_raw_response.metadata().json()["encryption"] == expected
        assert [row.id for row in each.query(rank_by=("id", "asc"), top_k=5).rows] == [1, 2]


@pytest.mark.parametrize("write", [{"upsert_rows": []}, {"deletes": [1]}, {"delete_by_filter": ("id", "Gt", 0)}, {"schema": {}}])
def test_a_first_write_with_no_rows_fixes_the_key_too(write):
    client = turbopuffer.Turbopuffer(base_url=os.environ["FRESHET_URLS"].split(",")[0], max_retries=0)
    namespace = client.namespace(f"keys-{uuid.uuid4().hex}")
    namespace.write(encryption=key(1), **write)
    namespace.write(upsert_rows=[{"id": "a", "vector": [1, 2]}], distance_metric="cosine_distance")
    assert namespace.with_raw_response.metadata().json()["encryption"] == key(1)
