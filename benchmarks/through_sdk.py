#!/usr/bin/env python3
"""The main job through the official Python SDK, on real embeddings, with every answer checked.

    pip install turbopuffer numpy
    tests/clients/run target/release/freshet --latency 100-200 -- benchmarks/through_sdk.py ROWS.npy QUERIES.npy

Writers add, overwrite and delete rows in four namespaces of uneven size, while readers send filtered top-10 queries.
Afterwards each answer is held against the versions that its query could have seen, and those that it had to.
A plain search may miss a near row, which lowers the recall. A page may not, and nor may the query that follows each
write and looks for one of its rows. It exits with 1 on any wrong answer or error.
"""

import argparse
import math
import os
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
import turbopuffer
from numpy.typing import NDArray

TOP_K, WRITERS, READERS, LOAD_ROWS = 10, 12, 8, 500
SHARES = {"busy": 0.85, "warm": 0.1, "cool": 0.04, "rare": 0.01}
"""Of the rows, the writes and the queries."""
SECTION_ROWS = 100
"""Rows come in the order of their documents, so a filter on sections goes with the vectors."""
ROUNDING = 1e-4
MIN_RECALL = 0.95
CLIENTS = [turbopuffer.Turbopuffer(base_url=url) for url in os.environ["FRESHET_URLS"].split(",")]

Vectors: TypeAlias = NDArray[np.float32]


@dataclass
class Version:
    """One write of one id. The times are those of sending and acknowledging it, and then its replacement."""

    id: int
    row: int
    sent: float
    acknowledged: float = math.inf
    end_sent: float = math.inf
    end_acknowledged: float = math.inf


@dataclass
class Answer:
    name: str
    vector: Vectors
    sections: range
    kind: str
    sent: float
    received: float
    rows: list[Any]


class Job:
    def __init__(self, rows: Vectors, queries: Vectors) -> None:
        self.rows, self.queries = rows, queries
        self.versions: dict[str, list[Version]] = {name: [] for name in SHARES}
        self.answers: list[Answer] = []
        self.write_seconds: list[float] = []

    def write(self, name: str, live: dict[int, Version], upserts: dict[int, int], deletes: list[int]) -> None:
        """`live` has the ids of one writer, so the versions of an id have one order."""
        now = time.monotonic()
        old = [live.pop(it) for it in [*upserts, *deletes] if it in live]
        new = [Version(key, row, now) for key, row in upserts.items()]
        rows: Any = [
            {"id": it.id, "vector": self.rows[it.row].tolist(), "row": it.row, "section": it.row // SECTION_ROWS}
            for it in new
        ]
        namespace = random.choice(CLIENTS).namespace(name)
        reply = namespace.write(upsert_rows=rows, deletes=list(deletes), distance_metric="cosine_distance")
        assert reply.rows_affected == len(upserts) + len(deletes), reply
        done = time.monotonic()
        for it in old:
            it.end_sent, it.end_acknowledged = now, done
        for it in new:
            it.acknowledged, live[it.id] = done, it
        self.versions[name].extend(new)
        self.write_seconds.append(done - now)

    def ask(self, name: str, vector: Vectors, sections: range, kind: str) -> None:
        more: dict[str, Any] = {"extra_body": {"offset": 0}} if kind == "page" else {}
        filters: Any = ("And", [("section", "Gte", sections.start), ("section", "Lt", sections.stop)])
        namespace, sent = random.choice(CLIENTS).namespace(name), time.monotonic()
        reply = namespace.query(
            rank_by=("vector", "ANN", vector.tolist()),
            filters=filters,
            top_k=TOP_K,
            include_attributes=["row"],
            **more,
        )
        self.answers.append(Answer(name, vector, sections, kind, sent, time.monotonic(), reply.rows or []))

    def keep_writing(self, lives: dict[str, dict[int, Version]], unused: list[int], pause: float, end: float) -> None:
        while (began := time.monotonic()) < end and len(unused) >= 6:
            name = any_name()
            moved, gone = random.sample(list(lives[name]), 2)
            upserts = {moved: unused.pop(), **{row: row for row in [unused.pop() for _ in range(5)]}}
            replaced = [lives[name][moved].row, lives[name][gone].row]
            self.write(name, lives[name], upserts, [gone])
            for row in (random.choice(list(upserts.values())), random.choice(replaced)):
                section = row // SECTION_ROWS
                self.ask(name, self.rows[row], range(section - 50, section + 50), "after a write")
            time.sleep(max(0, began + pause - time.monotonic()))

    def keep_reading(self, pause: float, end: float) -> None:
        sections = len(self.rows) // SECTION_ROWS + 1
        while (began := time.monotonic()) < end:
            width = math.ceil(sections * random.choice([0.01, 0.1, 0.5, 1]))
            first, kind = random.randint(0, sections - width), random.choice(["plain"] * 3 + ["page"])
            self.ask(any_name(), self.queries[random.randrange(len(self.queries))], range(first, first + width), kind)
            time.sleep(max(0, began + pause - time.monotonic()))

    def judge(self, name: str, counts: Counter[str]) -> None:
        columns = np.array([list(vars(it).values()) for it in self.versions[name]]).T
        (ids, rows), (sent, acknowledged, end_sent, end_acknowledged) = columns[:2].astype(int), columns[2:]
        vectors, sections = self.rows[rows], rows // SECTION_ROWS
        places = {(it.id, it.row): place for place, it in enumerate(self.versions[name])}
        for answer in (it for it in self.answers if it.name == name):
            matches = (answer.sections.start <= sections) & (sections < answer.sections.stop)
            possible = matches & (sent <= answer.received) & (answer.sent <= end_acknowledged)
            certain = matches & (acknowledged < answer.sent) & (answer.received < end_sent)
            distances = 1 - vectors @ answer.vector
            found = [places.get((it.id, it["row"]), -1) for it in answer.rows]
            told = [it["$dist"] for it in answer.rows]
            certain[found] = False
            missed = distances[certain & (distances < (told[-1] - ROUNDING if len(told) == TOP_K else math.inf))]
            counts.update({"answers": 1, "rows": len(found), "missed": min(len(missed), TOP_K)})
            faults = {
                "a stale, unknown or unmatching row": -1 in found or not possible[found].all(),
                "a repeated id": len(set(ids[found])) < len(found),
                "a wrong distance or order": told != sorted(told) or (abs(distances[found] - told) > ROUNDING).any(),
                "a wrong number of rows": len(found) > TOP_K or (len(found) < TOP_K and len(missed) > 0),
                "a page that lacks a row": answer.kind == "page" and len(missed) > 0,
                "a write that was not found": answer.kind == "after a write" and (missed < ROUNDING).any(),
            }
            counts.update(f"WRONG: {fault}" for fault, is_found in faults.items() if is_found)

    def is_stored_whole(self, name: str) -> bool:
        stored: list[Any] = []
        while page := CLIENTS[0].namespace(name).query(
            rank_by=("id", "asc"),
            filters=("id", "Gte", stored[-1][0] + 1 if stored else 0),
            top_k=5000,
            include_attributes=["row"],
        ).rows:
            stored += [(it.id, it["row"]) for it in page]
        return stored == sorted((it.id, it.row) for it in self.versions[name] if it.end_sent == math.inf)


def any_name() -> str:
    return random.choices(list(SHARES), list(SHARES.values()))[0]


def unit_vectors(path: str) -> Vectors:
    vectors: Vectors = np.load(path).astype(np.float32)
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    return vectors


def spread(seconds: list[float]) -> str:
    return "p50 {:.1f} ms, p99 {:.1f} ms".format(*np.percentile(seconds, [50, 99]) * 1000)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows")
    parser.add_argument("queries")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--queries-a-second", type=float, default=100)
    parser.add_argument("--writes-a-second", type=float, default=30)
    flags = parser.parse_args()
    job = Job(unit_vectors(flags.rows), unit_vectors(flags.queries))
    lives: list[dict[str, dict[int, Version]]] = [{name: {} for name in SHARES} for _ in range(WRITERS)]
    unused = [random.sample(it, len(it)) for it in (range(first, len(job.rows), WRITERS) for first in range(WRITERS))]

    def load(writer: int) -> None:
        total = 0.7 * len(unused[writer])
        for name, share in SHARES.items():
            rows = [unused[writer].pop() for _ in range(int(total * share))]
            for start in range(0, len(rows), LOAD_ROWS):
                job.write(name, lives[writer][name], {it: it for it in rows[start : start + LOAD_ROWS]}, [])

    with ThreadPoolExecutor(WRITERS + READERS) as pool:
        list(pool.map(load, range(WRITERS)))
        job.write_seconds.clear()
        end, pause = time.monotonic() + flags.seconds, WRITERS / flags.writes_a_second
        tasks = [pool.submit(job.keep_writing, lives[it], unused[it], pause, end) for it in range(WRITERS)]
        tasks += [pool.submit(job.keep_reading, READERS / flags.queries_a_second, end) for _ in range(READERS)]
        for task in tasks:
            task.result()
    counts: Counter[str] = Counter()
    for name in SHARES:
        job.judge(name, counts)
        counts.update(["WRONG: a namespace's rows at the end"] * (not job.is_stored_whole(name)))
    recall = 1 - counts["missed"] / counts["rows"]
    print(f"{len(job.write_seconds)} writes: {spread(job.write_seconds)}")
    print(f"{dict(Counter(it.kind for it in job.answers))}: {spread([it.received - it.sent for it in job.answers])}")
    print(f"recall {recall:.4f}, {dict(counts)}")
    return int(recall < MIN_RECALL or any(it.startswith("WRONG") for it in counts))


if __name__ == "__main__":
    sys.exit(main())
