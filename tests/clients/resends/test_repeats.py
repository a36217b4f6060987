"""Unchanged SDKs repeat a change on purpose, and each call must succeed and take effect once."""

import asyncio
import json
import os
import subprocess
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from threading import Thread
from typing import Any

import pytest
from test_late_attempts import NODES, ROWS, Proxy, ids, through
from turbopuffer import AsyncTurbopuffer, Turbopuffer

Body = dict[str, Any]
# Makes each write in turn through a URL and to a name. None stands for deleting the namespace.
Sdk = Callable[[str, str, list[Body | None]], None]

URL = NODES[0]["url"]
# One fits in the address that stands for a deferred change. The node must hold the other.
PUTS: list[Body] = [{"upsert_rows": [{"id": 1}, {"id": 2}]}, {"upsert_rows": ROWS}]
REMOVE: Body = {"deletes": [1]}


def with_python(url: str, name: str, changes: list[Body | None]) -> None:
    namespace = Turbopuffer(base_url=url).namespace(name)
    for body in changes:
        namespace.write(**body) if body else namespace.delete_all()


def with_asyncio(url: str, name: str, changes: list[Body | None]) -> None:
    async def run() -> None:
        async with AsyncTurbopuffer(base_url=url) as client:
            namespace = client.namespace(name)
            for body in changes:
                await (namespace.write(**body) if body else namespace.delete_all())

    asyncio.run(run())


def with_typescript(url: str, name: str, changes: list[Body | None]) -> None:
    script = """
        const [baseURL, name, changes] = process.argv.slice(1);
        const { Turbopuffer } = require("@turbopuffer/turbopuffer");
        const namespace = new Turbopuffer({ baseURL }).namespace(name);
        (async () => {
            for (const body of JSON.parse(changes)) await (body ? namespace.write(body) : namespace.deleteAll());
        })();
    """
    subprocess.run(["node", "-e", script, url, name, json.dumps(changes)], check=True)


pytestmark = pytest.mark.parametrize("sdk", [with_python, with_asyncio, with_typescript])


@pytest.fixture
def name() -> str:
    return f"repeats-{uuid.uuid4().hex}"


@pytest.fixture
def losing_one_reply() -> Iterator[str]:
    with Proxy() as proxy:
        proxy.meanwhile = lambda: None
        Thread(target=proxy.serve_forever, daemon=True).start()
        yield proxy.url
        proxy.shutdown()


@pytest.fixture
def rate_limited(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    """The URL of a node that allows the SDKs' key two requests a second."""
    program, keys = os.environ["CLUSTER_PROGRAM"], f"--keys-file={tmp_path}/keys.toml"
    limits = ["--access=write", "--all-namespaces", "--max-requests-per-second=2"]
    key = subprocess.check_output([program, "key", "app", keys, *limits], text=True)
    monkeypatch.setenv("TURBOPUFFER_API_KEY", key.strip())
    flags = ["--port=0", "--nodes=1", "--indexers=0", f"--data={tmp_path}/data"]
    with subprocess.Popen([program, "dev", *flags, "--", keys]) as cluster:
        try:
            while not (described := tmp_path / "data/cluster.json").exists():
                assert cluster.poll() is None
                time.sleep(0.1)
            yield json.loads(described.read_text())["nodes"][0]["url"]
        finally:
            cluster.terminate()


def test_a_loader_can_clear_and_fill_a_namespace_again_and_again(sdk: Sdk, name: str) -> None:
    sdk(URL, name, [PUTS[0], None] * 4)
    assert not through(URL, name).exists()


@pytest.mark.parametrize("put", PUTS, ids=["small", "large"])
def test_rows_can_be_put_and_deleted_in_turn_after_a_lost_reply(
    sdk: Sdk, name: str, losing_one_reply: str, put: Body
) -> None:
    sdk(losing_one_reply, name, [put, REMOVE, put, REMOVE])
    assert ids(URL, name) == [2]
    sdk(NODES[1]["url"], name, [put])
    assert ids(URL, name) == [1, 2]


@pytest.mark.parametrize("put", PUTS, ids=["small", "large"])
def test_rows_can_be_put_and_deleted_in_turn_under_a_rate_limit(sdk: Sdk, name: str, rate_limited: str, put: Body) -> None:
    sdk(rate_limited, name, [put, REMOVE, put, None, put, None, put, REMOVE])
    assert ids(rate_limited, name) == [2]
