"""Freshet, Qdrant's engine and pgvector as services: queries for each second of CPU, at equal recall.

Each is loaded in turn, pinned to one core, and kept busy by clients on the others. A peer gets a setting for each
tenant and filter: those that reach the recall most cheaply, on the very queries that are scored.
"""

import argparse
import itertools
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from freshet_service import Freshet
from pgvector_service import Pgvector
from qdrant_service import Qdrant
from service import Service, Setting
from workload import ONE_IN, Query, Rows, Source

TARGETS = [0.96, 0.99]
# No more thorough setting is tried once one finds this much.
ENOUGH_RECALL = 0.998
CLIENTS = 8
WRITES_A_SECOND, ROWS_A_WRITE = 10, 30
# Merges that follow a load should not be charged to queries.
SETTLING_SECONDS = 20

# A tenant and a filter.
Cell = tuple[int, int]
Choice = dict[Cell, Setting]


@dataclass
class Trial:
    """Both are sums over a cell's queries."""

    recall: float
    seconds: float


def explore(service: Service, queries: list[Query]) -> dict[Setting, Trial]:
    client, trials = service.connect(), {}
    for ladder in service.ladders:
        for setting in ladder:
            recall, times = 0.0, []
            for query in queries:
                began = time.perf_counter()
                recall += query.recall(client.search(query, setting))
                times.append(time.perf_counter() - began)
            trials[setting] = Trial(recall, statistics.median(times) * len(queries))
            good = [it.seconds for it in trials.values() if it.recall >= ENOUGH_RECALL * len(queries)]
            if good and min(good) <= trials[setting].seconds:
                break
    return trials


def tune(cells: dict[Cell, list[Query]], trials: dict[Cell, dict[Setting, Trial]], target: float) -> Choice:
    """Raises what recall is worth in time, until the mean under each filter reaches the target."""
    choice: Choice = {}
    for one_in in ONE_IN:
        own = [cell for cell in cells if cell[1] == one_in]
        for worth in np.geomspace(1e-5, 1e3, 400):
            for cell in own:
                choice[cell] = max((it.recall * worth - it.seconds, setting) for setting, it in trials[cell].items())[1]
            if sum(trials[it][choice[it]].recall for it in own) >= target * sum(len(cells[it]) for it in own):
                break
    return choice


def measure(service: Service, queries: list[Query], choice: Choice, seconds: float, new: Rows | None) -> str:
    """The rest of a table's row. With `new` rows, the largest tenant is written meanwhile."""
    forking = multiprocessing.get_context("fork")
    results, start = forking.SimpleQueue(), forking.Barrier(CLIENTS + 1)

    def ask(own: list[Query]) -> None:
        client, recalls = service.connect(), []
        start.wait()
        end = time.monotonic() + seconds
        try:
            for query in itertools.takewhile(lambda _: time.monotonic() < end, itertools.cycle(own)):
                recalls.append(query.recall(client.search(query, choice[query.tenant, query.one_in])))
        finally:
            results.put((len(recalls), sum(recalls)))

    clients = [forking.Process(target=ask, args=(queries[it::CLIENTS],), daemon=True) for it in range(CLIENTS)]
    for process in clients:
        process.start()
    writer, written = service.connect(), 0
    start.wait(60)
    before, began = service.cpu_seconds(), time.monotonic()
    while new and time.monotonic() < began + seconds:
        writer.write(0, new.part(written * ROWS_A_WRITE, ROWS_A_WRITE))
        written += 1
        time.sleep(max(0, began + written / WRITES_A_SECOND - time.monotonic()))
    answered, recall = (sum(it) for it in zip(*(results.get() for _ in clients), strict=True))
    cpu_seconds = service.cpu_seconds() - before
    for process in clients:
        process.join()
        if process.exitcode:
            sys.exit(f"a query to {service.name} failed")
    # The exact answers leave the new rows out.
    shown = "" if new else f"{recall / answered:.4f}"
    cost = f"{1e3 * cpu_seconds / answered:.3f} | {answered / cpu_seconds:.0f}"
    return f"{written * ROWS_A_WRITE / seconds:.0f} | {shown} | {cost} |"


def compare(service: Service, tenants: list[Rows], queries: list[Query], new: Rows, seconds: float) -> None:
    for tenant, rows in enumerate(tenants):
        service.load(tenant, rows)
    time.sleep(SETTLING_SECONDS)
    cores = os.sched_getaffinity(0)
    service.pin({min(cores)})
    os.sched_setaffinity(0, cores - {min(cores)})
    cells = defaultdict(list)
    for query in queries:
        cells[query.tenant, query.one_in].append(query)
    trials = {cell: explore(service, own) for cell, own in cells.items()}
    targets = TARGETS if len(service.ladders) > 1 else TARGETS[-1:]
    batch = len(new.vectors) // len(TARGETS)
    for is_writing, (turn, target) in itertools.product([False, True], enumerate(targets)):
        writes = new.part(turn * batch, batch) if is_writing else None
        row = measure(service, queries, tune(cells, trials, target), seconds, writes)
        print(f"| {service.name} | {target if targets == TARGETS else ''} | {row}", flush=True)
    os.sched_setaffinity(0, cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--freshet", type=Path, default=Path("target/release/freshet"), metavar="PROGRAM")
    parser.add_argument("--postgres", type=Path, required=True, metavar="FOLDER", help="holds initdb and postgres")
    parser.add_argument("--only", nargs="+", choices=["freshet", "qdrant", "pgvector"])
    parser.add_argument("--vectors", nargs=2, type=Path, metavar=("ROWS.npy", "QUERIES.npy"), help="default: generated")
    parser.add_argument("--largest", type=int, default=200_000, help="the rows of the largest tenant")
    parser.add_argument("--queries", type=int, default=2_000)
    parser.add_argument("--seconds", type=int, default=8, help="of each measurement")
    parser.add_argument("--seed", type=int, help="default: new data each time")
    options = parser.parse_args()
    if len(os.sched_getaffinity(0)) < 2:
        sys.exit("this needs a core for the server, and at least one for its clients")
    source = Source(options.vectors, np.random.default_rng(options.seed))
    tenants = source.tenants(options.largest)
    queries = source.queries(tenants, options.queries)
    new = source.take(len(tenants[0].vectors), 0, len(TARGETS) * (options.seconds + 1) * WRITES_A_SECOND * ROWS_A_WRITE)
    starters: dict[str, Callable[[Path], Service]] = {
        "freshet": lambda folder: Freshet(options.freshet, folder),
        "qdrant": Qdrant,
        "pgvector": lambda folder: Pgvector(options.postgres.resolve(), folder),
    }
    print("| | Tuned for | Rows written a second | Recall | CPU ms a query | Queries a second of CPU |")
    print("|---|--:|--:|--:|--:|--:|", flush=True)
    for name in options.only or starters:
        with tempfile.TemporaryDirectory(prefix="freshet-services-") as folder:
            service = starters[name](Path(folder))
            try:
                compare(service, tenants, queries, new, options.seconds)
            finally:
                service.stop()


if __name__ == "__main__":
    main()
