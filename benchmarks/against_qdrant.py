#!/usr/bin/env python3
"""Search alone, in memory, against Qdrant Edge: queries for each CPU-second at equal recall.

    pip install qdrant-edge-py numpy
    cargo build --release -p freshet-bench --example search
    benchmarks/against_qdrant.py FOLDER

Both engines get the same million 768-d rows and the same top-10 queries, one at a time, with no
filter and with filters that match 10% and 1% of the rows. Both return only ids and distances.
Freshet has no settings, so Qdrant's are tuned, on the very queries that are scored, to be the
fastest that reach Freshet's recall. Then the two take turns. Qdrant is also tuned to a recall of
0.96, since a user who needs no more could choose that, and Freshet's user cannot.

Qdrant runs in this process, as a library with no server and no usage reporting. Its time includes
the call from Python, but not the building of the request. The rows and Qdrant's index are kept in
FOLDER (7 GB; about 40 CPU-minutes to build), so later runs build only Freshet's.
"""

import argparse
import json
import os
import pathlib
import shutil
import statistics
import subprocess
import time

os.environ["QDRANT__TELEMETRY_DISABLED"] = "true"
# Idle threads of the matrix library spin, and would be charged to Qdrant.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np
import qdrant_edge as qdrant

TOP_K = 10
# Freshet's classes of filter, and the attribute that each one tests in Qdrant. Freshet finds the
# issue in an array of tags. Qdrant gets it as a single value, which is the easier case.
CLASSES = {"none": None, "equal-10%": "court", "contains-1%": "issue"}
MODEST_RECALL = 0.96
FILTERED_ATTRIBUTES = [name for name in CLASSES.values() if name]
BATCH_ROWS = 2_000
# How many times top-k Qdrant finds by its int8 vectors, before it scores them by the full ones.
OVERSAMPLINGS = [1.0, 1.5, 2.0, 3.0]
MAX_EF = 2_048
TUNING_REPEATS = 2


class Freshet:
    """The `search` example, which exports the rows and then answers a class of queries on demand."""

    def __init__(self, options, folder, *source):
        arguments = ["--segments", options.rows, "--dimensions", options.dimensions]
        arguments += ["--samples", options.samples, "--peer", folder, *source]
        self.process = subprocess.Popen(
            [options.binary, *map(str, arguments)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "RAYON_NUM_THREADS": str(options.threads)},
        )
        self.await_line("exported")

    def await_line(self, start):
        for line in self.process.stdout:
            if line.startswith(start):
                return line
            print("Freshet:", line, end="", flush=True)
        raise SystemExit("the search example has ended")

    def turn(self, name):
        print(name, file=self.process.stdin, flush=True)
        return json.loads(self.await_line("{"))


def open_qdrant(path, vectors, attributes, threads):
    """Loads the index, first building it if need be: HNSW over int8 vectors, in one segment."""
    finished = path.with_suffix(".finished")
    if finished.exists():
        return qdrant.EdgeShard.load(str(path))
    shutil.rmtree(path, ignore_errors=True)
    path.mkdir()
    started = time.process_time()
    config = qdrant.EdgeConfig(
        vectors=qdrant.EdgeVectorParams(vectors.shape[1], qdrant.Distance.Cosine),
        hnsw_config=qdrant.HnswIndexConfig(
            m=16, ef_construct=100, full_scan_threshold=10_000, max_indexing_threads=threads
        ),
        quantization_config=qdrant.ScalarQuantizationConfig(qdrant.ScalarType.Int8, always_ram=True),
        optimizers=qdrant.EdgeOptimizersConfig(default_segment_number=1, max_segment_size=100_000_000),
        max_search_threads=1,
        wal_enabled=False,
    )
    shard = qdrant.EdgeShard.create(str(path), config)
    # With these in place first, the graph gets extra links among the rows of each value.
    for name in FILTERED_ATTRIBUTES:
        shard.update(qdrant.UpdateOperation.create_field_index(name, qdrant.PayloadSchemaType.Keyword))
    for first in range(0, len(vectors), BATCH_ROWS):
        batch = enumerate(vectors[first : first + BATCH_ROWS].tolist(), first)
        points = [qdrant.Point(row, vector, attributes[row]) for row, vector in batch]
        shard.update(qdrant.UpdateOperation.upsert_points(points))
    while shard.optimize():
        pass
    shard.flush()
    finished.touch()
    print(f"Qdrant: built in {time.process_time() - started:.0f} s of CPU: {shard.info()}", flush=True)
    return shard


def read_attributes(path):
    with open(path) as lines:
        return [{"court": row["court"], "issue": row["tags"][1]} for row in map(json.loads, lines)]


def exact_answers(vectors, attributes, attribute, queries):
    """The ids of the nearest matching rows for each query, by brute force."""
    rows_by_value = {None: range(len(vectors))}
    if attribute:
        rows_by_value = {}
        for row, value in enumerate(row[attribute] for row in attributes):
            rows_by_value.setdefault(value, []).append(row)
    truths = [None] * len(queries)
    for value, rows in rows_by_value.items():
        asking = [index for index, query in enumerate(queries) if wanted_value(query) == value]
        if asking:
            directions = np.array([queries[index]["vector"] for index in asking], dtype=np.float32)
            for index, ids in zip(asking, nearest(vectors, np.array(rows), directions)):
                truths[index] = ids.tolist()
    return truths


def nearest(vectors, rows, directions):
    ids, scores = [], []
    for part in np.array_split(rows, 1 + len(rows) // 50_000):
        block = vectors[part]
        cosines = directions @ block.T / np.linalg.norm(block, axis=1)
        best = np.argpartition(-cosines, TOP_K, axis=1)[:, :TOP_K]
        ids.append(part[best])
        scores.append(np.take_along_axis(cosines, best, axis=1))
    best = np.argsort(-np.hstack(scores), axis=1)[:, :TOP_K]
    return np.take_along_axis(np.hstack(ids), best, axis=1)


def wanted_value(query):
    """The value in a filter such as ["court", "Eq", "court-3"], or None if there is no filter."""
    return query["filter"][2] if len(query["filter"]) == 3 else None


def recall(answers, truths):
    return statistics.mean(len(set(found) & set(true)) / TOP_K for found, true in zip(answers, truths))


def qdrant_turn(shard, queries, ef, oversampling):
    """Qdrant's answers, and the seconds of CPU that they took on all of its threads."""
    quantization = qdrant.QuantizationSearchParams(rescore=True, oversampling=oversampling)
    parameters = qdrant.SearchParams(hnsw_ef=ef, quantization=quantization)
    requests = []
    for query in queries:
        condition = None
        if value := wanted_value(query):
            attribute = value.split("-")[0]
            condition = qdrant.Filter(must=[qdrant.FieldCondition(attribute, qdrant.MatchValue(value))])
        vector = qdrant.Query.Nearest(query["vector"])
        requests.append(
            qdrant.SearchRequest(
                vector, TOP_K, filter=condition, params=parameters, with_vector=False, with_payload=False
            )
        )
    started = time.process_time()
    answers = [shard.search(request) for request in requests]
    seconds = time.process_time() - started
    return [[point.id for point in points] for points in answers], seconds


def tune(shard, queries, truths, wanted):
    """The fastest (ef, oversampling) that reaches the wanted recall, or else the most thorough."""
    settings = []
    for oversampling in OVERSAMPLINGS:
        low, high = TOP_K, TOP_K

        def reaches(ef):
            return recall(qdrant_turn(shard, queries, ef, oversampling)[0], truths) >= wanted

        while high <= MAX_EF and not reaches(high):
            low, high = high + 1, 2 * high
        if high > MAX_EF:
            continue
        while high > 1.03 * low:
            middle = (low + high) // 2
            low, high = (low, middle) if reaches(middle) else (middle + 1, high)
        settings.append((high, oversampling))

    def seconds(setting):
        return min(qdrant_turn(shard, queries, *setting)[1] for _ in range(TUNING_REPEATS))

    return min(settings, key=seconds, default=(MAX_EF, OVERSAMPLINGS[-1]))


def cached(path, compute):
    if not path.exists():
        path.write_text(json.dumps(compute()))
    return json.loads(path.read_text())


def compare(name, freshet, shard, truths_of, turns, wanted):
    """One line of the summary, with Qdrant tuned to the `wanted` recall, or else to Freshet's."""
    first = freshet.turn(name)
    queries = first["queries"]
    truths = truths_of(queries)
    our_recall = recall(first["answers"], truths)
    ef, oversampling = tune(shard, queries, truths, wanted or our_recall)
    ours, theirs = [], []
    for _ in range(turns):
        ours.append(len(queries) / freshet.turn(name)["seconds"])
        answers, seconds = qdrant_turn(shard, queries, ef, oversampling)
        theirs.append(len(queries) / seconds)
        print(f"{name}: Freshet {ours[-1]:.0f}, Qdrant {theirs[-1]:.0f} queries a CPU-second", flush=True)
    ratios = [our / their for our, their in zip(ours, theirs)]
    return (
        f"{name:12} Freshet {statistics.median(ours):6.0f} (recall {our_recall:.3f})"
        f"  Qdrant {statistics.median(theirs):6.0f} (recall {recall(answers, truths):.3f},"
        f" ef {ef}, oversampling {oversampling})"
        f"  ratio {statistics.median(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f})"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=pathlib.Path, help="keeps the rows and Qdrant's index")
    parser.add_argument("--binary", default="target/release/examples/search")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--dimensions", type=int, default=768)
    parser.add_argument("--samples", type=int, default=1_000, help="queries in each class")
    parser.add_argument("--turns", type=int, default=5)
    parser.add_argument("--threads", type=int, default=8, help="for building only")
    options = parser.parse_args()
    folder = options.folder / f"{options.rows}x{options.dimensions}"
    folder.mkdir(parents=True, exist_ok=True)

    freshet = Freshet(options, folder)
    vectors = np.memmap(folder / "vectors.f32", "<f4", "r").reshape(-1, options.dimensions)
    attributes = read_attributes(folder / "attributes.jsonl")
    shard = open_qdrant(folder / "qdrant", vectors, attributes, options.threads)
    lines = []
    for name, attribute in CLASSES.items():

        def truths_of(queries):
            path = folder / f"truths-{name}-{len(queries)}.json"
            return cached(path, lambda: exact_answers(vectors, attributes, attribute, queries))

        for wanted in (None, MODEST_RECALL):
            lines.append(compare(name, freshet, shard, truths_of, options.turns, wanted))
            print(lines[-1], flush=True)
    shard.close()
    freshet.process.communicate()
    print("\nMedian queries a CPU-second, and Freshet's over Qdrant's:", *lines, sep="\n")


if __name__ == "__main__":
    main()
