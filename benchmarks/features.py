#!/usr/bin/env python3
"""Times what the main benchmarks leave out: moving namespaces, and queries that read many rows.

    tests/clients/run target/release/freshet --latency 100-200 -- benchmarks/features.py
"""

import argparse
import base64
import json
import os
import random
import struct
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

URL, KEY = os.environ["FRESHET_URLS"].split(",")[0], os.environ["TURBOPUFFER_API_KEY"]
DIMENSIONS = 128
SCHEMA = {"filed": "datetime", "path": {"type": "string", "filterable": True, "regex": True, "fuzzy": True}}
COUNT: dict[str, Any] = {"aggregate_by": {"n": ["Count"]}}
FEES: dict[str, Any] = {"aggregate_by": {name: [name, "fee"] for name in ["Sum", "Min", "Max"]}}
ONE_EDIT = {"max_edit_distance": [{"min_query_chars": 6, "distance": 1}]}
QUERIES: dict[str, dict[str, Any]] = {
    "count by court": COUNT | {"group_by": ["court"]},
    "three aggregates by court": FEES | {"group_by": ["court"]},
    "count by path": COUNT | {"group_by": ["path"]},
    "count by month": COUNT | {"group_by": [{"month": ["DateTrunc", "month", "filed"]}]},
    "sum of a product": {"aggregate_by": {"x": ["Sum", ["Mul", "fee", ["Cast", "float", "id"]]]}},
    "score by an attribute": {"rank_by": ["Saturate", ["Attribute", "fee"], {"midpoint": 9}], "top_k": 10},
    "glob": COUNT | {"filters": ["path", "Glob", "*77*.pdf"]},
    "regular expression": COUNT | {"filters": ["path", "Regex", r"(?i)lease-\d+77"]},
    "fuzzy": COUNT | {"filters": ["path", "Fuzzy", "lease-1234", ONE_EDIT]},
}


def write_rows(path: Path, rows: int, namespaces: int) -> None:
    """Chunks of documents, 20 to each, with the namespaces in no order."""
    draw = random.Random(0)
    numbers = struct.pack("<100000f", *(draw.gauss(0, 1) for _ in range(100_000)))
    with path.open("w") as file:
        for id in range(rows):
            start = 4 * draw.randrange(100_000 - DIMENSIONS)
            row = {
                "id": id,
                "matter": draw.randrange(namespaces),
                "vector": base64.b64encode(numbers[start : start + 4 * DIMENSIONS]).decode(),
                "court": f"court-{draw.randrange(50)}",
                "path": f"clients/{id // 2000}/lease-{id // 20}.pdf",
                "fee": draw.random() * 1000,
                "filed": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(draw.randrange(10**9))),
            }
            print(json.dumps(row), file=file)


def call(path: str, body: dict[str, Any] | None = None) -> Any:
    data = json.dumps(body).encode() if body else None
    request = urllib.request.Request(f"{URL}/v2/namespaces/{path}", data, {"Authorization": f"Bearer {KEY}"})
    with urllib.request.urlopen(request, timeout=60) as reply:
        return json.load(reply)


def time_queries(name: str) -> None:
    while call(f"{name}/metadata")["index"]["status"] != "up-to-date":
        time.sleep(1)
    for label, query in QUERIES.items():
        try:
            times = [call(f"{name}/query", query)["performance"]["query_execution_ms"] for _ in range(7)]
            print(f"{label}: {min(times)} ms at best", flush=True)
        except urllib.error.HTTPError as refusal:
            print(f"{label}: HTTP {refusal.code}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--namespaces", type=int, default=1)
    parser.add_argument("--tools", default=os.environ["CLUSTER_PROGRAM"], help="the build that imports and exports")
    parser.add_argument("--only", choices=["queries", "moving"])
    options = parser.parse_args()
    os.environ.update(FRESHET_URL=URL, FRESHET_API_KEY=KEY)
    with tempfile.TemporaryDirectory() as folder:
        rows, exported = Path(folder, "rows.ndjson"), Path(folder, "exported")
        write_rows(rows, options.rows, options.namespaces)
        flags = ["--namespace-column", "matter", "--metric", "cosine_distance", "--schema", json.dumps(SCHEMA)]
        subprocess.run([options.tools, "import", "m-", rows, *flags], check=True)
        if options.only != "moving":
            time_queries("m-0")
        if options.only != "queries":
            subprocess.run([options.tools, "export", "--prefix", "m-", "--to", exported, "--base64"], check=True)
            # A second cluster takes them.
            runner = Path(__file__).parents[1] / "tests/clients/run"
            command = 'FRESHET_API_KEY=$TURBOPUFFER_API_KEY "$0" import --all "$1" --url "${FRESHET_URLS%%,*}"'
            cluster = [runner, options.tools, "--latency", "100-200", "--"]
            subprocess.run([*cluster, "bash", "-c", command, options.tools, exported], check=True)


if __name__ == "__main__":
    main()
