#!/usr/bin/env python3
"""Times a branch of a large namespace that is being written, and deletes each side in turn.

    pip install numpy
    tests/clients/run target/release/freshet --latency 100-200 --grace 5s -- benchmarks/branch.py

It fails unless each branch has exactly its source's rows as of one instant, and keeps them once the
other side has been deleted and collected. The emulator copies each object at 95 MiB/s.
"""

import argparse
import base64
import json
import os
import subprocess
import threading
import time
import urllib.error
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor

import numpy

parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("--rows", type=int, default=10_000_000)
parser.add_argument("--dimensions", type=int, default=16)
parser.add_argument("--rounds", type=int, default=3, help="branches to time")
parser.add_argument("--collection-wait", type=float, default=30, help="seconds; over 15 plus --grace")
parser.add_argument("--program", default="target/release/freshet", help="for `freshet verify`")
parser.add_argument("--copy", action="store_true", help="ask for copies, as older builds need")
OPTIONS = parser.parse_args()

URLS = os.environ["FRESHET_URLS"].split(",")
HEADERS = {"Authorization": f"Bearer {os.environ['TURBOPUFFER_API_KEY']}"}
LOAD_BATCH_ROWS = max(1_000, 800_000 // OPTIONS.dimensions)
LIVE_BATCH_ROWS = 100


def send(method, path, body=None):
    """Resends under one key until there is an answer, and gives it with the number of attempts."""
    headers = {**HEADERS, "Idempotency-Key": uuid.uuid4().hex}
    data = body and json.dumps(body).encode()
    for attempt in range(1, 600):
        url = f"{URLS[attempt % len(URLS)]}/v2/namespaces/{path}"
        try:
            with urllib.request.urlopen(urllib.request.Request(url, data, headers, method=method)) as reply:
                return json.load(reply), attempt
        except urllib.error.HTTPError as error:
            assert error.code in (429, 503), (error.code, error.read())
            time.sleep(0.5)
    raise TimeoutError(path)


def vector_of(first_id, rows):
    """Rows scattered around a thousand topics."""
    topics = numpy.random.default_rng(0).standard_normal((1_000, OPTIONS.dimensions))
    random = numpy.random.default_rng(first_id + 1)
    vectors = topics[random.integers(1_000, size=rows)] + 0.5 * random.standard_normal((rows, OPTIONS.dimensions))
    return [base64.b64encode(vector).decode() for vector in vectors.astype("<f4")]


def upsert(name, ids, version):
    columns = {"id": ids, "vector": vector_of(ids[0], len(ids)), "version": [version] * len(ids)}
    send("POST", name, {"upsert_columns": columns, "distance_metric": "cosine_distance"})


def load(first):
    upsert("source", list(range(first, min(first + LOAD_BATCH_ROWS, OPTIONS.rows))), 0)


class Writer(threading.Thread):
    """Overwrites rows all over the source. Batch `n` gives the version `n` to rows that had 0."""

    acknowledged, is_stopped, daemon = 0, False, True

    def run(self):
        stride = OPTIONS.rows // LIVE_BATCH_ROWS
        while not self.is_stopped and self.acknowledged + 1 < stride:
            version = self.acknowledged + 1
            upsert("source", list(range(version, stride * LIVE_BATCH_ROWS, stride)), version)
            self.acknowledged = version


def read(name):
    """The last batch that it has, once it is known to have all earlier ones whole; and some nearest rows."""
    totals = {"rows": ["Count"], "versions": ["Sum", "version"]}
    latest = {"rank_by": ["version", "desc"], "top_k": 1, "include_attributes": ["version"]}
    nearest = {"rank_by": ["vector", "ANN", vector_of(0, LOAD_BATCH_ROWS)[0]], "top_k": 10}
    queries = [{"aggregate_by": totals}, latest, nearest]
    totals, latest, nearest = send("POST", f"{name}/query", {"queries": queries})[0]["results"]
    last = latest["rows"][0]["version"]
    expected = {"rows": OPTIONS.rows, "versions": LIVE_BATCH_ROWS * last * (last + 1) // 2}
    assert totals["aggregations"] == expected, (name, totals, expected)
    assert nearest["rows"][0]["id"] == 0, (name, nearest)
    return last


def branch(name, writer):
    field = "copy_from_namespace" if OPTIONS.copy else "branch_from_namespace"
    before, began = writer.acknowledged, time.time()
    _, attempts = send("POST", name, {field: "source"})
    after, ready = writer.acknowledged, time.time()
    last = read(name)
    assert before <= last <= after + 1, (before, last, after)
    print(f"{name}: ready in {ready - began:.1f} s ({attempts} requests); all rows checked {time.time() - ready:.1f} s later")
    return last


def delete(name):
    send("DELETE", name)
    time.sleep(OPTIONS.collection_wait)


def verify(name):
    """Reads every byte of the namespace from the bucket, since a query may be answered by a cache."""
    with open(f"{os.environ['CLUSTER_FOLDER']}/cluster.json") as description:
        bucket = json.load(description)["bucket"]
    settings = {"AWS_ENDPOINT_URL": bucket["url"], "AWS_ACCESS_KEY_ID": "verify", "AWS_SECRET_ACCESS_KEY": bucket["secret_key"]}
    subprocess.run([OPTIONS.program, "verify", "--bucket", "s3://freshet", name], env=settings, check=True)


def main():
    began = time.time()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(load, range(0, OPTIONS.rows, LOAD_BATCH_ROWS)))
    while (metadata := send("GET", "source/metadata")[0])["index"]["status"] != "up-to-date":
        time.sleep(1)
    print(f"loaded {OPTIONS.rows:,} rows, {metadata['approx_logical_bytes'] / 1e9:.2f} GB, in {time.time() - began:.0f} s")
    writer = Writer()
    writer.start()
    time.sleep(OPTIONS.collection_wait)
    for number in range(1, OPTIONS.rounds):
        branch(f"branch-{number}", writer)
        delete(f"branch-{number}")
        read("source")
    verify("source")
    print("the source outlived its branches")

    last = branch("last", writer)
    writer.is_stopped = True
    writer.join()
    delete("source")
    assert read("last") == last
    verify("last")
    print("the branch outlived its source")


main()
