"""A bare HTTP client. Each request goes to the next node, so most are proxied, and none is retried."""

import base64
import gzip
import http.client
import itertools
import json
import os
import struct
import time
import uuid
from dataclasses import dataclass
from urllib.parse import urlsplit

KEY = os.environ["TURBOPUFFER_API_KEY"]
URLS = os.environ["FRESHET_URLS"].split(",")
COSINE = {"distance_metric": "cosine_distance"}
EUCLIDEAN = {"distance_metric": "euclidean_squared"}
PATIENCE_SECONDS = 120

_nodes = itertools.cycle(urlsplit(url).netloc for url in URLS)


@dataclass
class Reply:
    status: int
    headers: http.client.HTTPMessage
    text: str
    body: dict

    def ok(self):
        assert self.status == 200, self.text
        return self.body

    def refused(self, *statuses, saying=""):
        assert self.status in (statuses or (400, 422)), self.text
        assert saying in self.body["error"]


def send(method, path, body=None, headers=None):
    """Sends JSON, or bytes as they are, and checks what must hold of every reply."""
    headers = {"Authorization": f"Bearer {KEY}", "Content-Type": "application/json", **(headers or {})}
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    connection = http.client.HTTPConnection(next(_nodes), timeout=PATIENCE_SECONDS)
    try:
        connection.request(method, path, body, {name: value for name, value in headers.items() if value})
        response = connection.getresponse()
        content = response.read()
    finally:
        connection.close()
    if response.headers["Content-Encoding"] == "gzip":
        content = gzip.decompress(content)
    assert response.headers["Content-Type"] == "application/json"
    reply = Reply(response.status, response.headers, content.decode(), json.loads(content))
    if reply.status != 200:
        assert reply.status >= 400
        assert reply.body == {"status": "error", "error": reply.body["error"]} and reply.body["error"]
    return reply


def packed(vector):
    return base64.b64encode(struct.pack(f"<{len(vector)}f", *vector)).decode()


class Namespace:
    """With `indexed`, each write waits for the index, so that what follows reads segments."""

    def __init__(self, name=None, indexed=False):
        self.name = name or f"test-{uuid.uuid4().hex}"
        self.indexed = indexed
        self.v1, self.v2 = f"/v1/namespaces/{self.name}", f"/v2/namespaces/{self.name}"

    def try_write(self, **body):
        return send("POST", self.v2, body)

    def write(self, **body):
        reply = self.try_write(**body).ok()
        if self.indexed and reply["rows_affected"]:
            self.wait_for_index()
        return reply

    def try_query(self, **body):
        return send("POST", f"{self.v2}/query", body)

    def query(self, **body):
        return self.try_query(**body).ok()

    def ids(self, **body):
        return [row["id"] for row in self.query(**{"top_k": 10_000, **body})["rows"]]

    def rows(self, **body):
        return self.query(top_k=10_000, include_attributes=True, **body)["rows"]

    def count(self, **body):
        return self.query(aggregate_by={"n": ["Count"]}, **body)["aggregations"]["n"]

    def schema(self):
        return send("GET", f"{self.v1}/schema").ok()

    def metadata(self):
        return send("GET", f"{self.v2}/metadata").ok()

    def exists(self):
        status = send("GET", f"{self.v1}/schema").status
        assert status in (200, 404)
        return status == 200

    def delete(self):
        return send("DELETE", self.v2).ok()

    def wait_for_index(self):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while self.metadata()["index"] != {"status": "up-to-date"}:
            assert time.monotonic() < deadline, "an idle namespace must get indexed"
            time.sleep(0.05)
