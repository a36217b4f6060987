#!/usr/bin/env python3
"""Search alone, in memory, on real embeddings: against the best of faiss and of Qdrant Edge.

    pip install faiss-cpu qdrant-edge-py numpy
    cargo build --release -p freshet-bench --example search
    benchmarks/real_rows.py ROWS.npy QUERIES.npy FOLDER

All get the same top-10 queries by cosine, one at a time on one thread, with no filter and with
filters that match 10% and 1% of the rows. Freshet has no settings. Each of the others' indexes is
tuned to a recall of 0.96 on the very queries that are scored, and the fastest take turns with it.

faiss is handed its filter ready-made and returns row numbers. The others evaluate the filter and
return ids. The times of faiss and Qdrant include the call from Python. FOLDER keeps their indexes.
"""

import argparse
import functools
import pathlib
import statistics
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, TypeAlias

import against_qdrant
import faiss
import numpy as np
from numpy.typing import NDArray

# It has no annotations.
shared: Any = against_qdrant

Answers = list[list[int]]
Queries = list[dict[str, Any]]
Vectors: TypeAlias = NDArray[np.float32]

# How many times top-k an index of short codes finds, before it measures those in full.
RERANK_FACTORS = [2, 4, 8, 16]
MAX_EFFORT = 4096


@dataclass
class Contender:
    """An engine with its settings. A turn gives its answers, and the seconds of CPU that they took."""

    name: str
    turn: Callable[[], tuple[Answers, float]]


def faiss_kinds(dimensions: int) -> list[str]:
    lists = ["SQ8", f"PQ{dimensions // 2}x4fs,RFlat", "RaBitQfs,RFlat"]
    clustered = [f"IVF{count},{kind}" for count in (256, 1024) for kind in lists]
    return ["Flat", "HNSW16", "HNSW32", "HNSW32,SQ8", *clustered]


def open_faiss(folder: pathlib.Path, kind: str, vectors: Vectors) -> Any:
    """Loads the index, first building it if need be."""
    path = folder / f"faiss-{kind}"
    if not path.exists():
        index: Any = faiss.index_factory(vectors.shape[1], kind)
        if kind.startswith("HNSW"):
            index.hnsw.efConstruction = 100
        index.train(vectors)
        index.add(vectors)
        faiss.write_index(index, str(path))
    return faiss.read_index(str(path))


def unit(vectors: Vectors) -> Vectors:
    scaled: Vectors = vectors / np.linalg.norm(vectors, axis=1, keepdims=True)
    return scaled


class FaissQueries:
    """One class of queries, with each one's matching rows as a bitmap and as a list."""

    def __init__(self, queries: Queries, values: NDArray[np.str_] | None) -> None:
        self.vectors = unit(np.array([query["vector"] for query in queries], dtype=np.float32))
        self.wanted = [shared.wanted_value(query) for query in queries]
        matches = {value: values == value for value in set(self.wanted) if value}
        # The selectors only point into these.
        self.bitmaps = {value: np.packbits(rows, bitorder="little") for value, rows in matches.items()}
        self.lists = {value: np.flatnonzero(rows) for value, rows in matches.items()}

    def parameters(self, kind: str, value: str | None, effort: int, factor: int) -> Any:
        api: Any = faiss
        if kind == "Flat":
            return api.SearchParameters(sel=value and api.IDSelectorArray(self.lists[value]))
        selector = value and api.IDSelectorBitmap(self.bitmaps[value])
        if kind.startswith("HNSW"):
            return api.SearchParametersHNSW(efSearch=effort, sel=selector)
        probing = api.SearchParametersIVF(nprobe=effort, sel=selector)
        if factor == 1:
            return probing
        return api.IndexRefineSearchParameters(k_factor=factor, base_index_params=probing)

    def contender(self, kind: str, index: Any, factor: int, effort: int) -> Contender:
        by_value = {value: self.parameters(kind, value, effort, factor) for value in set(self.wanted)}
        calls = [(self.vectors[[place]], by_value[value]) for place, value in enumerate(self.wanted)]

        def turn() -> tuple[Answers, float]:
            started = time.thread_time()
            found = [index.search(vector, shared.TOP_K, params=params) for vector, params in calls]
            seconds = time.thread_time() - started
            return [rows[0].tolist() for _, rows in found], seconds

        return Contender(f"faiss {kind}, effort {effort}, re-ranking {factor}x", turn)


def least_effort(at: Callable[[int], Contender], truths: Answers, limit: float) -> Contender | None:
    """The least effort that reaches the recall, unless its turn takes longer than `limit` seconds."""
    low, high = 0, 1
    while True:
        answers, seconds = at(high).turn()
        if shared.recall(answers, truths) >= shared.MODEST_RECALL:
            break
        if seconds > limit or high >= MAX_EFFORT:
            return None
        low, high = high, 2 * high
    while high - low > max(1, low // 32):
        middle = (low + high) // 2
        reaches = shared.recall(at(middle).turn()[0], truths) >= shared.MODEST_RECALL
        low, high = (low, middle) if reaches else (middle, high)
    return at(high)


def best_of_faiss(indexes: dict[str, Any], queries: FaissQueries, truths: Answers) -> Contender:
    best, least = None, float("inf")
    for kind, index in indexes.items():
        for factor in RERANK_FACTORS if kind.endswith("RFlat") else [1]:
            at = functools.partial(queries.contender, kind, index, factor)
            if tuned := least_effort(at, truths, 1.5 * least):
                seconds = min(tuned.turn()[1] for _ in range(shared.TUNING_REPEATS))
                best, least = (tuned, seconds) if seconds < least else (best, least)
    assert best, "a flat index is exact"
    return best


def best_of_qdrant(shard: Any, queries: Queries, truths: Answers) -> Contender:
    ef, oversampling = shared.tune(shard, queries, truths, shared.MODEST_RECALL)
    turn = functools.partial(shared.qdrant_turn, shard, queries, ef, oversampling)
    return Contender(f"Qdrant, ef {ef}, oversampling {oversampling}", turn)


def ours(freshet: Any, name: str) -> Contender:
    def turn() -> tuple[Answers, float]:
        outcome = freshet.turn(name)
        return outcome["answers"], outcome["seconds"]

    return Contender("Freshet", turn)


def take_turns(contenders: list[Contender], truths: Answers, turns: int) -> Iterator[str]:
    """A line for each: its median time, and that over the first one's in the same turn."""
    rounds = [[contender.turn() for contender in contenders] for _ in range(turns)]
    for place, contender in enumerate(contenders):
        micros = statistics.median(1e6 * outcomes[place][1] / len(truths) for outcomes in rounds)
        ratios = [outcomes[place][1] / outcomes[0][1] for outcomes in rounds]
        recall = shared.recall(rounds[0][place][0], truths)
        spread = f"{statistics.median(ratios):5.2f}x ({min(ratios):.2f}-{max(ratios):.2f})"
        yield f"  {micros:7.0f} us  {spread}  recall {recall:.3f}  {contender.name}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("vectors", type=pathlib.Path)
    parser.add_argument("queries", type=pathlib.Path)
    parser.add_argument("folder", type=pathlib.Path)
    parser.add_argument("--binary", default="target/release/examples/search")
    parser.add_argument("--samples", type=int, default=500, help="queries in each class")
    parser.add_argument("--turns", type=int, default=9)
    parser.add_argument("--threads", type=int, default=8, help="for building only")
    options = parser.parse_args()
    options.rows, options.dimensions = np.load(options.vectors, mmap_mode="r").shape
    folder = options.folder / options.vectors.stem
    folder.mkdir(parents=True, exist_ok=True)

    freshet = shared.Freshet(options, folder, "--vectors", options.vectors, "--queries", options.queries)
    vectors = unit(np.fromfile(folder / "vectors.f32", "<f4").reshape(-1, options.dimensions))
    attributes = shared.read_attributes(folder / "attributes.jsonl")
    shard = shared.open_qdrant(folder / "qdrant", vectors, attributes, options.threads)
    faiss.omp_set_num_threads(options.threads)
    indexes = {kind: open_faiss(folder, kind, vectors) for kind in faiss_kinds(options.dimensions)}
    faiss.omp_set_num_threads(1)
    for name, attribute in shared.CLASSES.items():
        queries = freshet.turn(name)["queries"]
        truths = shared.exact_answers(vectors, attributes, attribute, queries)
        values = np.array([row[attribute] for row in attributes]) if attribute else None
        contenders = [
            ours(freshet, name),
            best_of_faiss(indexes, FaissQueries(queries, values), truths),
            best_of_qdrant(shard, queries, truths),
        ]
        print(name, *take_turns(contenders, truths, options.turns), sep="\n", flush=True)
    shard.close()
    freshet.process.communicate()


if __name__ == "__main__":
    main()
