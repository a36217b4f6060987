"""A change of embedding model, to its end."""

from wire import EUCLIDEAN, send

NEW = {"type": "[3]f16", "ann": True, "nullable": True}
DROP = {"drop": True}


def test_a_dropped_vector_is_gone_at_once_and_its_name_can_return(namespace):
    namespace.write(upsert_rows=[{"id": id, "vector": [id] * 100} for id in range(4)], **EUCLIDEAN)
    namespace.write(schema={"v2": NEW}, patch_rows=[{"id": id, "v2": [3 - id, 0, 0]} for id in range(3)])
    namespace.write(schema={"vector": DROP}, upsert_rows=[{"id": 4, "v2": [0, 0, 0]}], patch_rows=[{"id": 3, "n": 1}])
    assert set(namespace.schema()) == {"id", "v2", "n"} and set(namespace.metadata()["recall"]) == {"v2"}
    assert namespace.ids(rank_by=["v2", "ANN", [0, 0, 0]]) == [4, 2, 1, 0]
    assert namespace.rows()[2:4] == [{"id": 2, "v2": [1, 0, 0]}, {"id": 3, "n": 1}]
    assert send("POST", f"{namespace.v1}/_debug/recall", {"num": 1, "top_k": 1}).ok()["avg_exhaustive_count"] == 1
    namespace.try_query(rank_by=["vector", "ANN", [0] * 100], top_k=1).refused(400, saying="not found")
    namespace.try_write(upsert_rows=[{"id": 5, "vector": [0] * 100}]).refused(400, saying="cannot add the vector")

    namespace.write(schema={"vector": NEW, "v2": DROP}, patch_rows=[{"id": 0, "vector": [1, 2, 3]}])
    assert namespace.rows(rank_by=["vector", "ANN", [0, 0, 0]]) == [{"id": 0, "$dist": 14, "vector": [1, 2, 3]}]
    namespace.wait_for_index()
    assert namespace.metadata()["approx_logical_bytes"] == 5 * 8 + 8 + 3 * 4 + 1


def test_a_vector_that_is_dropped_before_the_first_upsert_leaves_nothing(plain):
    plain.write(schema={"vector": {"type": "[2]f32", "ann": True}, "v2": NEW})
    plain.write(schema={"vector": DROP, "v2": DROP})
    plain.write(upsert_rows=[{"id": 1}])
    assert set(plain.schema()) == {"id"}


def test_dropped_vectors_make_room_for_others_up_to_a_limit(plain):
    plain.write(upsert_rows=[{"id": 1}], schema={"v0": NEW}, **EUCLIDEAN)
    for n in range(1, 32):
        plain.write(schema={f"v{n - 1}": DROP, f"v{n}": NEW}, patch_rows=[{"id": 1, f"v{n}": [n, 0, 0]}])
    plain.wait_for_index()
    assert plain.ids(rank_by=["v31", "ANN", [0, 0, 0]]) == [1]
    plain.try_write(schema={"v32": NEW}).refused(400, saying="with dropped ones")
