#!/usr/bin/env python3
"""Times queries across namespaces, against the same query to one of them.

    pip install numpy
    tests/clients/run target/release/freshet --latency 100-200 --nodes 4 -- benchmarks/across.py
    tests/clients/run ... -- benchmarks/across.py --namespaces 1000 --rows 100

With `--idle SECONDS` it waits that long before each query. Give the nodes a shorter `--idle-release`, and
the query then has to open every namespace, whose caches were emptied first.
"""

import argparse
import base64
import http.client
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from urllib.parse import urlsplit

import numpy

parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
parser.add_argument("--namespaces", type=int, default=50)
parser.add_argument("--rows", type=int, default=130_000, help="in each namespace")
parser.add_argument("--dimensions", type=int, default=768)
parser.add_argument("--queries", type=int, default=100, help="of each kind")
parser.add_argument("--idle", type=float, default=0)
parser.add_argument("--loaded", action="store_true", help="use the namespaces of an earlier run")
OPTIONS = parser.parse_args()

NODE = urlsplit(os.environ["FRESHET_URLS"].split(",")[0]).netloc
HEADERS = {"Authorization": f"Bearer {os.environ['TURBOPUFFER_API_KEY']}"}
PREFIX = f"matter-{OPTIONS.rows}-"
NAMES = [f"{PREFIX}{number}" for number in range(OPTIONS.namespaces)]
BATCH_ROWS = 5_000
TOPICS = numpy.random.default_rng(0).standard_normal((1_000, OPTIONS.dimensions))
RANDOM = numpy.random.default_rng(1)
Json = dict[str, Any]


def send(method: str, path: str, body: Json | None = None) -> tuple[Json, float]:
    """The reply and its time in milliseconds, which includes any refusals and the waits after them."""
    data, connection = json.dumps(body).encode() if body else None, http.client.HTTPConnection(NODE)
    connection.connect()
    began = time.perf_counter()
    for _ in range(600):
        connection.request(method, path, data, HEADERS)
        response = connection.getresponse()
        text = response.read()
        if response.status < 300:
            return json.loads(text), (time.perf_counter() - began) * 1e3
        assert response.status in (429, 503), text
        if path.endswith("/query"):
            print(text.decode())
        time.sleep(0.5)
    raise TimeoutError(path)


def vectors(count: int) -> list[str]:
    points = TOPICS[RANDOM.integers(len(TOPICS), size=count)] + RANDOM.standard_normal((count, OPTIONS.dimensions))
    return [base64.b64encode(point.tobytes()).decode() for point in points.astype("<f4")]


def texts(count: int, words: int) -> list[str]:
    """A few words are common, and thousands are rare."""
    numbers = (30_000 ** RANDOM.random((count, words))).astype(int).tolist()
    return [" ".join(f"w{number}" for number in text) for text in numbers]


def load() -> None:
    """Fills the first namespace, and copies it to the others."""
    schema = {
        "text": {"type": "string", "full_text_search": True},
        "vector": {"type": f"[{OPTIONS.dimensions}]f16", "ann": True},
    }
    for first in range(0, OPTIONS.rows, BATCH_ROWS):
        ids = list(range(first, min(first + BATCH_ROWS, OPTIONS.rows)))
        years = [2000 + number % 20 for number in ids]
        columns = {"id": ids, "vector": vectors(len(ids)), "text": texts(len(ids), 12), "year": years}
        write = {"upsert_columns": columns, "schema": schema, "distance_metric": "cosine_distance"}
        send("POST", f"/v2/namespaces/{NAMES[0]}", write)
    while send("GET", f"/v2/namespaces/{NAMES[0]}/metadata")[0]["index"]["status"] != "up-to-date":
        time.sleep(1)
    with ThreadPoolExecutor(8 if OPTIONS.rows > BATCH_ROWS else 100) as pool:
        list(pool.map(lambda it: send("POST", f"/v2/namespaces/{it}", {"copy_from_namespace": NAMES[0]}), NAMES[1:]))


def query_of(kind: str) -> Json:
    filtered = {"filters": ["year", "Gte", 2010]}
    rows = {"top_k": 10, "include_attributes": ["text"], **filtered}
    vector = {"rank_by": ["vector", "ANN", vectors(1)[0]], **rows}
    keywords = {"rank_by": ["text", "BM25", texts(1, 3)[0]], **rows}
    kinds: dict[str, Json] = {
        "vector": vector,
        "keywords": keywords,
        "hybrid": {"queries": [vector, keywords], "rerank_by": ["RRF"]},
        "groups": {"aggregate_by": {"rows": ["Count"]}, "group_by": ["year"], **filtered},
    }
    return kinds[kind]


def measure(kind: str, path: str, selection: Json, count: int) -> str:
    times = []
    for _ in range(count):
        if OPTIONS.idle:
            with ThreadPoolExecutor(50) as pool:
                list(pool.map(lambda name: send("GET", f"/v1/namespaces/{name}/_debug/purge_cache"), NAMES))
            time.sleep(OPTIONS.idle)
        times.append(send("POST", path, query_of(kind) | selection)[1])
    return "{:.1f}; {:.1f}".format(*numpy.percentile(times, [50, 90]))


def main() -> None:
    if not OPTIONS.loaded:
        load()
    for _ in range(0 if OPTIONS.idle else 100):
        with ThreadPoolExecutor(50) as pool:
            list(pool.map(lambda name: send("GET", f"/v1/namespaces/{name}/hint_cache_warm"), NAMES))
        reply, _ = send("POST", "/v2/query", query_of("hybrid") | {"namespaces": NAMES})
        if reply["performance"]["cache_hit_ratio"] == 1:
            break
        time.sleep(1)
    print("| p50; p90, ms | One namespace | By `namespaces` | By `prefix` |\n|---|---|---|---|")
    for kind in ("vector", "keywords", "hybrid", "groups"):
        one = measure(kind, f"/v2/namespaces/{NAMES[0]}/query", {}, OPTIONS.queries)
        named = measure(kind, "/v2/query", {"namespaces": NAMES}, OPTIONS.queries)
        listed = measure(kind, "/v2/query", {"prefix": PREFIX}, 1 if OPTIONS.idle else 3)
        print(f"| {kind} | {one} | {named} | {listed} |", flush=True)


if __name__ == "__main__":
    main()
