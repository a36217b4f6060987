"""What a namespace's first schema leaves unsaid, its first upsert settles."""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from urllib.parse import urlsplit

import pytest
import wire
from wire import COSINE, EUCLIDEAN, KEY, PATIENCE_SECONDS, URLS, Namespace, send

SCHEMA = {"fee": "float", "text": {"type": "string", "full_text_search": True}}
OTHER = {"type": "[3]f16", "ann": True}
NEAREST = ["vector", "ANN", [0, 1]]


def rows_with(ids, **more):
    return [{"id": id, "vector": [n, 1], "fee": n, "text": "a fee", **more} for n, id in enumerate(ids)]


def check_empty(namespace):
    for id in [7, 2**64 - 1, "a"]:
        for test in [["Eq", id], ["Gt", id], ["NotIn", [id]], ["Glob", "a*"]]:
            assert namespace.ids(filters=["id", *test]) == []
        assert namespace.ids(rank_by=NEAREST, filters=["id", "In", [id]], include_attributes=["vector"], **EUCLIDEAN) == []
        assert namespace.ids(rank_by=NEAREST, after={"$dist": 1, "id": id}) == []
    assert namespace.ids(rank_by=["text", "BM25", "fee"], compute_attributes={"far": ["vector", "VectorDist", [1]]}) == []
    assert namespace.count() == 0


def check_filled(namespace, ids):
    found = namespace.query(rank_by=NEAREST, top_k=9, include_attributes=["fee"])["rows"]
    assert found == [{"id": id, "$dist": n * n, "fee": n} for n, id in enumerate(ids)]
    assert namespace.schema()["fee"]["type"] == "float"


def until(holds):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.mark.parametrize("ids", [[3, 1, 2], ["c", "a", "b"]], ids=["uint", "string"])
@pytest.mark.parametrize("more", [{}, {"vector": {"ann": True}}, {"other": OTHER}, {"other": OTHER | {"nullable": True}}])
@pytest.mark.parametrize("early, late", [(EUCLIDEAN, {}), ({}, EUCLIDEAN)])
def test_a_schema_and_then_rows_are_as_one_write(namespace, plain, ids, more, early, late):
    schema, rows = SCHEMA | more, rows_with(ids, other=[1, 2, 3], late=1)
    namespace.write(schema=schema, **early)
    for rest in [{"deletes": [7]}, {"deletes": ["z"]}, {"patch_rows": [{"id": "z", "late": "x"}]}, {"delete_by_filter": ["late", "Eq", 1]}]:
        assert namespace.write(schema=schema, **rest)["rows_affected"] == 0
    if namespace.indexed:
        namespace.wait_for_index()
    check_empty(namespace)
    namespace.write(upsert_rows=rows[:2], upsert_condition=["fee", "Lt", 0], **late)
    namespace.write(upsert_rows=rows[2:])
    check_filled(namespace, ids)
    plain.write(schema=schema, upsert_rows=rows, **EUCLIDEAN)
    assert (namespace.metadata()["schema"], namespace.rows()) == (plain.metadata()["schema"], plain.rows())
    if "other" in more:
        assert namespace.ids(rank_by=["other", "ANN", [1, 2, 3]]) == sorted(ids)


def test_only_an_upsert_that_succeeds_settles_the_schema(plain):
    plain.write(schema=SCHEMA, **EUCLIDEAN)
    before = plain.metadata()["schema"]
    assert (before["id"], before["vector"]) == ({"type": "unknown"}, {"type": "unknown", "ann": EUCLIDEAN})
    plain.try_write(upsert_rows=rows_with([1]), **COSINE).refused(400, saying="euclidean_squared")
    plain.try_write(upsert_rows=rows_with([1, "a"])).refused(400, saying="id type")
    plain.try_write(upsert_rows=rows_with([1], fee="high")).refused(400, saying="fee")
    plain.write(schema=before)
    assert plain.metadata()["schema"] == before and plain.metadata()["awaits_first_upsert"]
    plain.write(upsert_rows=[{"id": "a"}])
    assert "awaits_first_upsert" not in plain.metadata() and "vector" not in plain.metadata()["schema"]
    plain.try_write(upsert_rows=rows_with(["b"])).refused(400, saying="nullable")
    plain.try_write(deletes=[1]).refused(400, saying="id type")


def test_of_racing_first_upserts_only_those_of_one_shape_succeed(namespace):
    namespace.write(schema=SCHEMA, **EUCLIDEAN)
    check_empty(namespace)
    shapes = [(int, 1), (int, 2), (str, 1), (str, 2)] * 3
    rows = [{"id": kind(10 + n), "vector": [n] * length} for n, (kind, length) in enumerate(shapes)]
    with ThreadPoolExecutor(len(rows)) as pool:
        statuses = list(pool.map(lambda row: namespace.try_write(upsert_rows=[row]).status, rows))
    winner = shapes[statuses.index(200)]
    assert statuses == [200 if shape == winner else 400 for shape in shapes]
    if namespace.indexed:
        namespace.wait_for_index()
    assert namespace.rows() == rows[shapes.index(winner) :: 4]


def test_a_branch_and_an_import_settle_apart_from_their_source(plain):
    def tool(*arguments, text=None):
        environment = os.environ | {"FRESHET_URL": URLS[0], "FRESHET_API_KEY": KEY}
        return subprocess.check_output([os.environ["CLUSTER_PROGRAM"], *arguments], input=text, text=True, env=environment)

    plain.write(schema=SCHEMA, **EUCLIDEAN)
    branch, imported = Namespace(), Namespace()
    branch.write(branch_from_namespace=plain.name)
    tool("import", imported.name, "-", text=tool("export", plain.name))
    for copy, ids in [(branch, [1, 2]), (imported, ["a", "b"])]:
        assert copy.metadata()["schema"] == plain.metadata()["schema"]
        lines = "".join(json.dumps(row) + "\n" for row in rows_with(ids))
        tool("import", copy.name, "-", "--dry-run", text=lines)
        check_empty(copy)
        tool("import", copy.name, "-", text=lines)
        check_filled(copy, ids)
    check_empty(plain)


@pytest.fixture
def kill_nodes(tmp_path, monkeypatch):
    """Sends the test's requests to a cluster of its own. Calling it kills every node, and waits for new ones."""
    described = tmp_path / "cluster.json"

    def pids():
        return {node["pid"] for node in json.loads(described.read_text())["nodes"]}

    def is_ready():
        try:
            return all(send("GET", "/v1/namespaces").status == 200 for _ in range(3))
        except ConnectionError:
            return False

    def kill():
        killed = pids()
        for pid in killed:
            os.kill(pid, signal.SIGKILL)
        until(lambda: pids().isdisjoint(killed | {None}) and is_ready())

    with subprocess.Popen([os.environ["CLUSTER_PROGRAM"], "dev", "--port=0", "--nodes=3", f"--data={tmp_path}"]) as process:
        try:
            until(described.exists)
            cluster = json.loads(described.read_text())
            monkeypatch.setattr(wire, "KEY", cluster["api_key"])
            monkeypatch.setattr(wire, "_nodes", cycle([urlsplit(node["url"]).netloc for node in cluster["nodes"]]))
            yield kill
        finally:
            process.terminate()


def test_new_owners_and_followers_know_what_is_unsettled(kill_nodes, namespace):
    def take_over():
        kill_nodes()
        until(lambda: send("GET", f"{namespace.v1}/metadata").body.get("pinning", {}).get("status", {}).get("ready_replicas") == 3)

    namespace.write(schema=SCHEMA, deletes=[7], **EUCLIDEAN)
    send("PATCH", f"{namespace.v1}/metadata", {"pinning": {"replicas": 3}}).ok()
    if namespace.indexed:
        namespace.wait_for_index()
    take_over()
    check_empty(namespace)
    namespace.write(upsert_rows=rows_with("abc"))
    for _ in range(6):
        check_filled(namespace, "abc")
    take_over()
    check_filled(namespace, "abc")
