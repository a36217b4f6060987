"""Deleting, listing, describing, warming and copying namespaces."""

from datetime import datetime, timezone
from urllib.parse import urlencode

from wire import COSINE, EUCLIDEAN, URLS, Namespace, send


def listing(**parameters):
    return send("GET", f"/v1/namespaces?{urlencode(parameters)}")


def listed(**parameters):
    return [entry["id"] for entry in listing(**parameters).ok()["namespaces"]]


def test_a_deleted_name_is_gone_at_once_and_can_be_reused(namespace):
    namespace.write(upsert_rows=[{"id": 1, "vector": [1, 2], "a": 1}], **COSINE)
    assert namespace.delete() == {"status": "OK"}
    for _ in URLS:
        namespace.try_query(top_k=1).refused(404)
    send("DELETE", namespace.v2).refused(404)
    assert namespace.write(deletes=[1])["rows_affected"] == 0 and not namespace.exists()
    namespace.write(upsert_rows=[{"id": "x", "vector": [3], "a": "text"}], **EUCLIDEAN)
    assert namespace.rows() == [{"id": "x", "vector": [3], "a": "text"}]


def test_listing_pages_in_byte_order_and_is_fresh(plain):
    prefix = plain.name
    names = [prefix + suffix for suffix in ["", "-", "-a", ".", "0", "A", "_", "a", "a-", "b"]]
    for name in reversed(names):
        Namespace(name).write(upsert_rows=[{"id": 1}])
        assert listed(prefix=name, page_size=1) == [name]
    Namespace(prefix + "c").write(deletes=[1])
    for gone in [names.pop(1), names.pop(1), names.pop()]:
        Namespace(gone).delete()
    assert listed(prefix=prefix) == names
    for size in [1, 3, len(names)]:
        pages = [listing(prefix=prefix, page_size=size, cursor="").ok()]
        while "next_cursor" in pages[-1]:
            pages.append(listing(prefix=prefix, page_size=size, cursor=pages[-1]["next_cursor"]).ok())
        expected = [names[start : start + size] for start in range(0, len(names), size)]
        assert [[entry["id"] for entry in page["namespaces"]] for page in pages] == expected
    assert listed(prefix=prefix, cursor="a") == names and listed(prefix=prefix, cursor="z") == []
    assert 1 <= len(listed()) <= 100


def test_odd_list_parameters(plain):
    plain.write(upsert_rows=[{"id": 1}])
    for prefix in ["/", "..", "../roster", f"{plain.name}/", f"/{plain.name}", "é", "\0", "%", "x" * 2000]:
        assert not any(name == plain.name or not name.startswith(prefix) for name in listed(prefix=prefix))
    for size in [0, 1001, -1, "ten"]:
        listing(page_size=size).refused()


def test_schema_and_metadata(plain):
    plain.write(upsert_rows=[{"id": 1, "vector": [1, 2], "a": "x"}, {"id": 2, "vector": [3, 4]}], **COSINE)
    assert plain.schema() == {
        "id": {"type": "uint", "filterable": None, "full_text_search": None},
        "vector": {"type": "[2]f32", "filterable": None, "full_text_search": None, "ann": True},
        "a": {"type": "string", "filterable": True, "full_text_search": None},
    }
    first = plain.metadata()
    if first["index"]["status"] == "updating":
        assert first["index"]["unindexed_rows"] == 2 and first["index"]["unindexed_bytes"] > 0
    plain.write(upsert_rows=[{"id": 1, "vector": [5, 6]}])
    plain.wait_for_index()
    metadata = plain.metadata()
    assert metadata == send("GET", f"{plain.v1}/metadata").ok()
    assert metadata["schema"] == {
        "id": {"type": "uint"},
        "vector": {"type": "[2]f32", "ann": COSINE},
        "a": {"type": "string", "filterable": True},
    }
    assert metadata["approx_row_count"] == 2 and metadata["approx_logical_bytes"] > 0
    assert metadata["encryption"] == {"mode": "default"}
    assert metadata["created_at"] == first["created_at"] <= first["updated_at"] < metadata["updated_at"]
    for name in ["created_at", "updated_at", "last_write_at"]:
        age = datetime.now(timezone.utc) - datetime.fromisoformat(metadata[name][:23] + "+00:00")
        assert abs(age.total_seconds()) < 600


def test_the_warm_hint_and_recall(namespace):
    namespace.write(upsert_rows=[{"id": id, "vector": [id, 1]} for id in range(8)], **EUCLIDEAN)
    reply = send("GET", f"{namespace.v1}/hint_cache_warm").ok()
    assert reply["status"] == "ACCEPTED" and reply["message"]
    for body, rows in [
        ({}, 8),
        ({"num": 3, "top_k": 2}, 2),
        ({"filters": ["id", "Lt", 3]}, 3),
        ({"filters": ["Or", []]}, 0),
    ]:
        reply = send("POST", f"{namespace.v1}/_debug/recall", body).ok()
        assert reply == {"avg_recall": 1, "avg_ann_count": rows, "avg_exhaustive_count": rows}
    own = {"rank_by": ["vector", "ANN", [2, 1]], "top_k": 2, "include_ground_truth": True}
    nearest = [{"id": 2, "$dist": 0}, {"id": 1, "$dist": 1}]
    reply = send("POST", f"{namespace.v1}/_debug/recall", own).ok()
    assert reply["ground_truth"] == [{"query_vector": [2, 1], "nearest_neighbors": nearest}]
    for wrong in [{"num": 2}, {"rank_by": ["id", "asc"]}, {"rank_by": ["vector", "ANN", [1]]}]:
        send("POST", f"{namespace.v1}/_debug/recall", own | wrong).refused(400)


def test_a_copy_is_whole_and_independent(namespace):
    rows = [{"id": str(id), "vector": [id, 1], "at": "2024-03-02T00:00:00.000000000Z"} for id in range(4)]
    namespace.write(upsert_rows=rows, schema={"at": "datetime"}, **EUCLIDEAN)
    namespace.write(deletes=["3"])
    first, second = Namespace(), Namespace()
    reply = first.write(copy_from_namespace=namespace.name)
    assert (reply["status"], reply["rows_affected"]) == ("OK", 3)
    second.write(copy_from_namespace={"source_namespace": first.name})
    assert second.metadata()["schema"] == namespace.metadata()["schema"]
    first.write(deletes=["0"])
    assert namespace.rows() == rows[:3]
    namespace.delete()
    assert (first.rows(), second.rows()) == (rows[1:3], rows[:3])
    assert listed(prefix=second.name) == [second.name]
    second.wait_for_index()


def test_a_copy_needs_a_source_and_an_empty_destination(namespace):
    source = Namespace()
    namespace.try_write(copy_from_namespace=source.name).refused(404)
    assert not namespace.exists()
    source.write(upsert_rows=[{"id": "a"}])
    source.try_write(copy_from_namespace=source.name).refused(400)
    namespace.try_write(copy_from_namespace=source.name, deletes=[1]).refused()
    namespace.write(upsert_rows=[{"id": 1}])
    send("POST", namespace.v2, {"copy_from_namespace": source.name}, {"Idempotency-Key": "too soon"}).refused(400)
    assert namespace.ids() == [1]
    namespace.write(deletes=[1])
    send("POST", namespace.v2, {"copy_from_namespace": source.name}, {"Idempotency-Key": "again"}).ok()
    assert namespace.ids() == ["a"]
    source.write(deletes=["a"])
    empty = Namespace()
    assert empty.write(copy_from_namespace=source.name)["rows_affected"] == 0 and empty.ids() == []
