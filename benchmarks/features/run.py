#!/usr/bin/env python3
"""Times every feature through HTTP, both SDKs and the command line. benchmarks/README.md says how to run it."""

import argparse
import json
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from cases import READS, WRITES, Case, Turn
from clients import CLIENTS, KEY, URL, Call, by_http
from corpus import SCHEMA, Corpus, Json

PROGRAM = os.environ["CLUSTER_PROGRAM"]
IMPORT_FLAGS = ["--metric", "cosine_distance", "--schema", json.dumps(SCHEMA)]
INDEXED_WITHIN_SECONDS = 1800


def time_command(label: str, *command: str | Path) -> None:
    began = time.perf_counter()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    print(f"{label}: {time.perf_counter() - began:.1f} s", flush=True)


def metadata(name: str) -> Json:
    return by_http([(name, "metadata", {})])[0][1]


def load(name: str, corpus: Corpus, rows: int, folder: Path) -> None:
    """Imports the rows, unless an earlier run with this seed has, and waits for their index."""
    if "error" in metadata(name):
        corpus.save(folder / "rows.ndjson", rows)
        time_command(f"import {rows} rows", PROGRAM, "import", name, folder / "rows.ndjson", *IMPORT_FLAGS)
    for _ in range(INDEXED_WITHIN_SECONDS):
        # Queries keep the cache filling meanwhile.
        by_http([(name, "query", READS["kNN"](Turn(corpus, rows, 1, random.Random())))])
        if metadata(name)["index"]["status"] == "up-to-date":
            return
        time.sleep(1)
    sys.exit(f"{name} was not indexed in time")


def essence(reply: Json) -> Any:
    """What every client must agree on. They differ in how they decode values, and merges can change `ANN`'s rows."""
    reply = reply.get("results", [reply])[0]
    return reply.get("aggregations") or len(reply.get("rows") or reply.get("aggregation_groups") or [])


def time_case(label: str, calls: list[Call], clients: list[str]) -> tuple[list[str], list[str]]:
    """Each client's median, and what went wrong."""
    outcomes = [CLIENTS[client](calls) for client in clients]
    faults = [f"{label}: {reply['error']}" for outcome in outcomes for _, reply in outcome if "error" in reply]
    if faults:
        return ["refused"] * len(clients), faults[:1]
    if label in READS:
        answers = [[essence(reply) for _, reply in outcome] for outcome in outcomes]
        if not any(answers[0]) or any(answer != answers[0] for answer in answers):
            faults.append(f"{label}: the answers are empty, or differ: {answers}")
    return [f"{statistics.median(took for took, _ in outcome):.1f}" for outcome in outcomes], faults


def method_of(label: str, body: Json) -> str:
    return "write" if label in WRITES else "multi_query" if "queries" in body else "query" if body else "metadata"


def time_requests(name: str, corpus: Corpus, rows: int, options: argparse.Namespace) -> list[str]:
    cases: dict[str, Case] = READS | {"metadata": lambda _: {}} | WRITES
    columns = [f"{client}{size}" for size in ("", " x10") for client in options.clients]
    print(f"\n| {rows} rows, ms | {' | '.join(columns)} |\n|---|{'--:|' * len(columns)}")
    faults = []
    for label in filter(options.only.search, cases):
        cells = []
        for times in (1, 10):
            bodies = [cases[label](Turn(corpus, rows, times, random.Random())) for _ in range(options.turns)]
            medians, found = time_case(label, [(name, method_of(label, it), it) for it in bodies], options.clients)
            cells += medians
            faults += found
        print(f"| {label} | {' | '.join(cells)} |", flush=True)
    return faults


def time_copies(name: str) -> list[str]:
    faults = []
    for label, more in [("branch", {}), ("legal hold", {"read_only": True})]:
        [(took, reply)] = by_http([(f"{name}-{time.time_ns()}", "write", {"branch_from_namespace": name, **more})])
        print(f"{label}: {took / 1000:.1f} s", flush=True)
        faults += [f"{label}: {reply['error']}"] if "error" in reply else []
    return faults


def time_moving(corpus: Corpus, rows: int, matters: int, folder: Path) -> None:
    """Imports one file into many namespaces, exports those, and imports them into a second cluster."""
    file, exported = folder / "rows.ndjson", folder / "exported"
    corpus.save(file, rows, matters)
    time_command("import by a column", PROGRAM, "import", "m-", file, "--namespace-column", "matter", *IMPORT_FLAGS)
    time_command("export a prefix", PROGRAM, "export", "--prefix", "m-", "--to", exported, "--base64")
    cluster = [str(Path(__file__).parents[2] / "tests/clients/run"), PROGRAM, "--latency", "100-200", "--"]
    command = 'FRESHET_API_KEY=$TURBOPUFFER_API_KEY "$0" import --all "$1" --url "${FRESHET_URLS%%,*}"'
    time_command("start a cluster and import all", *cluster, "bash", "-c", command, PROGRAM, exported)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[1_000, 1_000_000])
    parser.add_argument("--clients", nargs="+", choices=CLIENTS, default=list(CLIENTS))
    parser.add_argument("--turns", type=int, default=5, help="how many requests make a median")
    parser.add_argument("--only", type=re.compile, default="", help="a pattern for the features' names")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--texts", type=Path, help="gzipped NDJSON with a `text` in each line [default: made up]")
    parser.add_argument("--matters", type=int, help="instead, move the last of --rows in so many namespaces")
    options = parser.parse_args()
    os.environ.update(FRESHET_URL=URL, FRESHET_API_KEY=KEY)
    corpus, faults = Corpus(options.seed, options.texts), []
    with tempfile.TemporaryDirectory() as folder:
        if options.matters:
            return time_moving(corpus, options.rows[-1], options.matters, Path(folder))
        for rows in options.rows:
            name = f"features-{options.seed}-{rows}"
            load(name, corpus, rows, Path(folder))
            if options.only.search("export"):
                time_command(f"export {rows} rows", PROGRAM, "export", name, "--base64")
            if options.only.search("branch"):
                faults += time_copies(name)
            faults += time_requests(name, corpus, rows, options)
    sys.exit("\n".join(faults) or None)


if __name__ == "__main__":
    main()
