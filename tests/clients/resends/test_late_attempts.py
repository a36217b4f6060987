"""The official SDKs, unmodified, behind a proxy that holds a first attempt back until after its resend.

These tests pause nodes, so they need a cluster to themselves. NODE_PATH says where the TypeScript SDK is.
"""

import gzip
import http.client
import json
import os
import re
import signal
import subprocess
import threading
import time
import uuid
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from turbopuffer import InternalServerError, Turbopuffer

NODES = json.loads(Path(os.environ["CLUSTER_FOLDER"], "cluster.json").read_text())["nodes"]
# Long enough for the SDKs to compress.
ROWS = [{"id": id, "text": "hereinafter " * 200} for id in (1, 2)]
# With this, the SDK does not offer to fetch a deferred answer. Version 1.21 never does.
AS_AN_OLD_SDK = {"extra_headers": {"Prefer": "handling=strict"}}


def send(url, method, path, headers, body=None):
    with closing(http.client.HTTPConnection(url.removeprefix("http://"), timeout=60)) as connection:
        connection.request(method, path, body, headers)
        reply = connection.getresponse()
        return reply.status, reply.headers, reply.read()


class Proxy(ThreadingHTTPServer):
    """Keeps the first request that it gets and drops that connection. It passes on the rest."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Relay)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.requests = []
        # If set, every request is passed on, and this runs before the first 200 is lost.
        self.meanwhile = None
        self.has_lost_one = False

    def assert_late_attempt_is_refused(self, url):
        status, headers, _ = send(url, *self.requests[0])
        if any(value == "respond-async" for value in self.requests[0][2].values()):
            # It would take effect only if its client fetched that address, and the client has gone.
            assert status == 202 and "/operations/" in headers["location"]
        else:
            assert (status, headers["retry-after-ms"]) == (503, "1")


class Relay(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        request = (self.command, self.path, dict(self.headers), body)
        self.server.requests.append(request)
        reply = send(NODES[0]["url"], *request) if self.server.meanwhile or self.server.has_lost_one else None
        if not self.server.has_lost_one and (not reply or reply[0] == 200):
            self.server.has_lost_one = True
            if reply:
                self.server.meanwhile()
            # A gzip header holds the time in seconds, so the resend will be different bytes.
            time.sleep(1)
            return
        status, headers, body = reply
        self.send_response_only(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_DELETE = do_GET = do_POST


@pytest.fixture
def proxy():
    with Proxy() as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield proxy
        proxy.shutdown()


@pytest.fixture
def name():
    return f"late-{uuid.uuid4().hex}"


def through(url, name):
    return Turbopuffer(base_url=url, compression=True).namespace(name)


def ids(url, name):
    return [row.id for row in through(url, name).query(rank_by=("id", "asc"), top_k=10).rows]


def owner_of(name, url):
    key = {"authorization": f"Bearer {os.environ['TURBOPUFFER_API_KEY']}"}
    status = json.loads(send(url, "GET", "/admin/status", key)[2])
    return next(each["owner"] for each in status["namespaces"] if each["name"] == name)


@contextmanager
def another_owner(name):
    """Pauses the namespace's owner, and gives the URL of a node that is running."""
    owner = owner_of(name, NODES[0]["url"])
    pid = next(node["pid"] for node in NODES if node["name"] == owner)
    url = next(node["url"] for node in NODES if node["name"] != owner)
    os.kill(pid, signal.SIGSTOP)
    try:
        ids(url, name)
        assert owner_of(name, url) != owner
        yield url
    finally:
        os.kill(pid, signal.SIGCONT)
    paused = next(node["url"] for node in NODES if node["name"] == owner)
    ids(paused, name)
    # Until it has joined again, an evicted node passes on queries but refuses changes.
    Turbopuffer(base_url=paused, max_retries=20).namespace(f"{name}-after").write(upsert_rows=ROWS)


def write_with_python(url, name):
    through(url, name).write(upsert_rows=ROWS)


def write_as_an_old_sdk(url, name):
    through(url, name).write(upsert_rows=ROWS, **AS_AN_OLD_SDK)


def write_with_typescript(url, name):
    script = """
        const [baseURL, name, rows] = process.argv.slice(1);
        const { Turbopuffer } = require("@turbopuffer/turbopuffer");
        new Turbopuffer({ baseURL }).namespace(name).write({ upsert_rows: JSON.parse(rows) });
    """
    subprocess.run(["node", "-e", script, url, name, json.dumps(ROWS)], check=True)


@pytest.mark.parametrize("write", [write_with_python, write_with_typescript, write_as_an_old_sdk])
def test_a_row_deleted_after_the_resend_stays_deleted(proxy, name, write):
    write(proxy.url, name)
    url = NODES[1]["url"]
    through(url, name).write(deletes=[1])
    proxy.assert_late_attempt_is_refused(url)
    assert ids(url, name) == [2]
    with another_owner(name) as url:
        proxy.assert_late_attempt_is_refused(url)
        assert ids(url, name) == [2]


@pytest.mark.parametrize("write", [write_with_python, write_with_typescript])
def test_a_row_deleted_after_a_lost_reply_stays_deleted(proxy, name, write):
    url = NODES[1]["url"]
    proxy.meanwhile = lambda: through(url, name).write(deletes=[1])
    write(proxy.url, name)
    assert ids(url, name) == [2]
    write(url, name)
    assert ids(url, name) == [1, 2]


def test_an_old_sdk_is_told_that_the_outcome_is_unknown_rather_than_bring_the_row_back(proxy, name):
    url = NODES[1]["url"]
    proxy.meanwhile = lambda: through(url, name).write(deletes=[1])
    with pytest.raises(InternalServerError):
        write_as_an_old_sdk(proxy.url, name)
    assert ids(url, name) == [2]
    # The SDK was told to stop, and the application may write the same rows again on purpose.
    assert len(proxy.requests) < 5
    write_with_python(url, name)
    assert ids(url, name) == [1, 2]


@pytest.mark.parametrize("options", [{}, AS_AN_OLD_SDK])
@pytest.mark.parametrize("kind", ["f32", "f16"])
def test_a_lost_reply_costs_nothing_if_nothing_came_between(proxy, name, kind, options):
    def await_index():
        while through(NODES[1]["url"], name).metadata().index.status != "up-to-date":
            time.sleep(0.2)

    proxy.meanwhile = await_index
    row = {"id": 1, "vector": [0.1, 0.7], "tags": ["b", "a"], "fee": 0.1, "note": None}
    schema = {"vector": {"type": f"[2]{kind}", "ann": True}}
    namespace = through(proxy.url, name)
    written = namespace.write(upsert_rows=[row], schema=schema, distance_metric="cosine_distance", **options)
    assert written.rows_affected == 1 and len(proxy.requests) > 1


def documented(language):
    guide = Path(__file__).parents[3].joinpath("docs/api/resends.md").read_text()
    return re.search(rf"```{language}\n(.*Idempotency-Key.*)\n```", guide)[1]


def write_under_key_with_python(url, name):
    exec(documented("py"), {"namespace": through(url, name), "rows": ROWS, "uuid": uuid})


def write_under_key_with_typescript(url, name):
    script = f"""
        const {{ Turbopuffer }} = require("@turbopuffer/turbopuffer");
        const namespace = new Turbopuffer({{ baseURL: "{url}" }}).namespace("{name}");
        const rows = {json.dumps(ROWS)};
        (async () => {{ {documented("js")} }})();
    """
    subprocess.run(["node", "-e", script], check=True)


@pytest.mark.parametrize("write", [write_under_key_with_python, write_under_key_with_typescript])
def test_the_documented_key_makes_a_lost_reply_harmless(proxy, name, write):
    url = NODES[1]["url"]
    proxy.meanwhile = lambda: through(url, name).write(deletes=[1])
    write(proxy.url, name)
    assert ids(url, name) == [2]
    write(proxy.url, name)
    assert ids(url, name) == [1, 2]


def test_an_old_sdks_new_write_of_the_same_rows_gets_through_by_its_own_retry(proxy, name):
    write_as_an_old_sdk(proxy.url, name)
    through(NODES[0]["url"], name).write(deletes=[1])
    write_as_an_old_sdk(proxy.url, name)
    assert ids(NODES[0]["url"], name) == [1, 2]
    first, resend, refused, _ = [body for *_, body in proxy.requests]
    assert first != resend
    assert len({gzip.decompress(body) for body in (first, resend, refused)}) == 1


@pytest.mark.parametrize("options", [{}, AS_AN_OLD_SDK])
def test_an_abandoned_schema_update_does_not_undo_a_later_one(proxy, name, options):
    direct = through(NODES[0]["url"], name)
    direct.write(upsert_rows=[{"id": 1, "court": "appeals"}])
    through(proxy.url, name).update_schema(schema={"court": {"type": "string", "filterable": False}}, **options)
    direct.update_schema(schema={"court": {"type": "string", "filterable": True}})
    proxy.assert_late_attempt_is_refused(NODES[1]["url"])
    assert direct.schema()["court"].filterable


@pytest.mark.parametrize("options", [{}, AS_AN_OLD_SDK])
def test_an_abandoned_deletion_spares_the_next_namespace_of_that_name(proxy, name, options):
    url = NODES[0]["url"]
    write_with_python(url, name)
    through(proxy.url, name).delete_all(**options)
    write_with_python(url, name)
    proxy.assert_late_attempt_is_refused(url)
    assert ids(url, name) == [1, 2]
