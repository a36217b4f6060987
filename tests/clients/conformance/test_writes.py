"""Upserts, patches, deletes, conditions and their order."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from wire import COSINE


def counts(reply):
    kinds = {
        name: reply[f"rows_{name}"] for name in ("upserted", "patched", "deleted") if f"rows_{name}" in reply
    }
    assert reply["rows_affected"] == sum(kinds.values())
    return kinds


def test_the_reply_has_every_field(plain):
    reply = plain.write(upsert_rows=[{"id": 1}], disable_backpressure=True)
    assert set(reply) == {"status", "message", "rows_affected", "rows_upserted", "billing", "performance"}
    assert reply["status"] == "OK" and reply["message"]
    assert reply["billing"]["billable_logical_bytes_written"] > 0
    assert reply["performance"]["server_total_ms"] >= 1


def test_an_upsert_replaces_and_a_patch_merges(namespace):
    columns = {"id": [1, 2, 3], "vector": [[1], [2], [3]], "a": [1, 2, None], "b": ["x", "y", "z"]}
    assert counts(namespace.write(upsert_columns=columns, **COSINE)) == {"upserted": 3}
    reply = namespace.write(
        upsert_rows=[{"id": 1, "vector": [4], "b": "new"}],
        patch_rows=[{"id": 2, "a": None, "c": True}, {"id": 9, "a": 9}],
        patch_columns={"id": [3], "a": [3], "b": [None]},
        return_affected_ids=True,
    )
    assert counts(reply) == {"upserted": 1, "patched": 2}
    assert (reply["upserted_ids"], sorted(reply["patched_ids"])) == (
        [1],
        [2, 3],
    ) and "deleted_ids" not in reply
    assert namespace.rows() == [
        {"id": 1, "vector": [4], "b": "new"},
        {"id": 2, "vector": [2], "b": "y", "c": True},
        {"id": 3, "vector": [3], "a": 3},
    ]
    assert namespace.ids(filters=["b", "In", ["x", "z"]]) == []


def test_deleted_documents_stay_deleted_and_the_namespace_stays(namespace):
    namespace.write(upsert_rows=[{"id": id, "vector": [id], "a": id} for id in (1, 2)], **COSINE)
    namespace.write(deletes=[1, 99])
    assert counts(namespace.write(patch_rows=[{"id": 1, "a": 5}])) == {"patched": 0}
    assert namespace.ids(rank_by=["vector", "ANN", [1]]) == [2]
    namespace.write(deletes=[2])
    assert namespace.ids() == namespace.ids(rank_by=["vector", "ANN", [1]]) == []
    assert "a" in namespace.schema()
    namespace.wait_for_index()
    assert namespace.metadata()["approx_row_count"] == 0


@pytest.mark.parametrize(
    "bad",
    [
        {"deletes": [2]},
        {"patch_rows": [{"id": 1, "a": 1}], "deletes": [1]},
        {"patch_rows": [{"id": 1, "a": "text"}]},
        {"patch_rows": [{"id": 1, "vector": [1]}]},
        {"patch_columns": {"id": [1], "a": [1, 2]}},
        {"upsert_columns": {"id": [3], "vector": [[1, 2]]}},
        {"delete_by_filter": ["unknown", "Eq", 1]},
        {"upsert_condition": ["a", "Eq", "text"]},
        {"sharding": {"num_shards": 2}},
    ],
    ids=str,
)
def test_one_fault_rejects_the_whole_batch_with_its_schema(plain, bad):
    plain.write(upsert_rows=[{"id": 1, "vector": [1], "a": 0}], **COSINE)
    before = plain.rows(), plain.schema()
    good = {"upsert_rows": [{"id": 2, "vector": [2], "inferred": 1}], "schema": {"declared": "uuid"}}
    plain.try_write(**good, **bad).refused(400)
    assert (plain.rows(), plain.schema()) == before


def test_only_an_upsert_or_the_flag_creates(plain):
    patch = {"filters": ["a", "Eq", 1], "patch": {"a": 2}}
    assert counts(plain.write(deletes=[1], patch_rows=[{"id": 2, "a": 1}])) == {"patched": 0, "deleted": 0}
    assert plain.write(delete_by_filter=["a", "Eq", 1], patch_by_filter=patch)["rows_affected"] == 0
    plain.try_write(upsert_rows=[{"id": 1}], create_namespace=False).refused(404)
    plain.try_write(upsert_rows=[{"id": 1}, {"id": 1}]).refused(400)
    plain.try_write(create_namespace=True).refused()
    assert not plain.exists()
    plain.write(create_namespace=True, schema={"id": "string"})
    assert plain.ids() == []
    plain.wait_for_index()
    plain.try_write(upsert_rows=[{"id": 1}]).refused()
    plain.write(upsert_rows=[{"id": "a"}], create_namespace=False)


def test_the_parts_of_a_write_run_in_order(namespace):
    namespace.write(upsert_rows=[{"id": id, "n": id} for id in range(1, 7)])
    reply = namespace.write(
        delete_by_filter=["n", "Lte", 2],
        patch_by_filter={"filters": ["And", [["n", "Lte", 5], ["new", "Eq", None]]], "patch": {"new": "set"}},
        upsert_rows=[{"id": 1, "n": 0}, {"id": 7, "n": 0}],
        upsert_condition=["id", "Eq", None],
        patch_rows=[{"id": 2, "n": 20}, {"id": 3, "n": 30}],
        deletes=[4],
    )
    assert counts(reply) == {"upserted": 2, "patched": 4, "deleted": 3}
    # A condition sees what the filter before it did.
    mark = {"filters": ["id", "Eq", 8], "patch": {"new": "set"}}
    namespace.write(upsert_rows=[{"id": 8}])
    assert counts(namespace.write(patch_by_filter=mark, deletes=[6, 8], delete_condition=["new", "Eq", "set"])) == {
        "patched": 1,
        "deleted": 1,
    }
    assert namespace.rows() == [
        {"id": 1, "n": 0},
        {"id": 3, "n": 30, "new": "set"},
        {"id": 5, "n": 5, "new": "set"},
        {"id": 6, "n": 6},
        {"id": 7, "n": 0},
    ]


def test_conditions_skip_silently(namespace):
    newer = ["v", "Lt", {"$ref_new": "v"}]
    namespace.write(upsert_rows=[{"id": 1, "v": 5}, {"id": 2, "v": 5}, {"id": 3}], upsert_condition=newer)
    rows = [{"id": 1, "v": 6}, {"id": 2, "v": 5}, {"id": 3, "v": 0}, {"id": 4}]
    reply = namespace.write(upsert_rows=rows, upsert_condition=newer, return_affected_ids=True)
    assert sorted(reply["upserted_ids"]) == [1, 3, 4]
    patches = [{"id": 1, "v": 6}, {"id": 2, "v": 7}, {"id": 3, "other": 1}, {"id": 9, "v": 9}]
    reply = namespace.write(patch_rows=patches, patch_condition=newer, return_affected_ids=True)
    assert reply["patched_ids"] == [2]
    unset = ["v", "Eq", {"$ref_new": "v"}]
    reply = namespace.write(deletes=[1, 4, 9], delete_condition=unset, return_affected_ids=True)
    assert (counts(reply), reply["deleted_ids"]) == ({"deleted": 1}, [4])
    namespace.try_write(delete_by_filter=["v", "Eq", 0], delete_condition=["Or", []]).refused()
    reply = namespace.write(delete_by_filter=["v", "Eq", 0])
    assert counts(reply) == {"deleted": 1}
    assert namespace.rows() == [{"id": 1, "v": 6}, {"id": 2, "v": 7}]


def test_racing_conditions_through_every_node_have_one_winner(namespace):
    def claim(writer, condition, version):
        row = {"id": 1, "writer": writer, "version": version}
        return namespace.try_write(upsert_rows=[row], upsert_condition=condition).ok()["rows_affected"]

    for version in range(3):
        condition = ["version", "Eq", version - 1] if version else ["id", "Eq", None]
        with ThreadPoolExecutor(12) as pool:
            won = list(pool.map(claim, range(12), [condition] * 12, [version] * 12))
        assert sum(won) == 1
        assert namespace.rows() == [{"id": 1, "writer": won.index(1), "version": version}]
        if namespace.indexed:
            namespace.wait_for_index()


def test_a_query_never_sees_part_of_a_batch(plain):
    def write(version):
        plain.write(upsert_columns={"id": list(range(50)), "version": [version] * 50})

    write(0)
    with ThreadPoolExecutor(4) as pool:
        writes = [pool.submit(write, version) for version in range(1, 40)]
        while not all(write.done() for write in writes):
            results = plain.query(queries=[{"top_k": 50, "include_attributes": True}] * 2)["results"]
            versions = [row["version"] for result in results for row in result["rows"]]
            assert versions == versions[:1] * 100
    for write in writes:
        write.result()


def test_patching_by_filter_stops_at_its_limit(namespace):
    namespace.write(upsert_columns={"id": list(range(50_001)), "done": [False] * 50_001})
    patch = {"filters": ["done", "Eq", False], "patch": {"done": True, "new": 1}}
    namespace.try_write(patch_by_filter=patch).refused()
    assert namespace.count(filters=["done", "Eq", True]) == 0 and "new" not in namespace.schema()
    for rows, remaining in [(50_000, True), (1, False)]:
        reply = namespace.write(patch_by_filter=patch, patch_by_filter_allow_partial=True)
        assert (reply["rows_patched"], reply.get("rows_remaining", False)) == (rows, remaining)
    assert namespace.write(delete_by_filter=["done", "Eq", True])["rows_deleted"] == 50_001
    assert namespace.count() == 0
