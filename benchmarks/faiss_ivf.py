#!/usr/bin/env python3
"""Search alone, on one core, against faiss's IVF indexes at recall@10 0.95.

    pip install faiss-cpu numpy
    cargo build --release -p freshet-bench --example search
    benchmarks/faiss_ivf.py DATA_DIRECTORY

The directory holds NAME.npy and NAME-queries.npy. For no filter, and for random filters of 10% and
1%, each kind of IVF index is tuned on the very queries that are scored, and then takes turns with
Freshet, which has no settings. faiss is handed its filter as a finished bitmap and returns numbers;
Freshet evaluates the filter and returns ids.
"""

import argparse
import itertools
import pathlib
import subprocess
import time

import faiss
import numpy as np

TOP_K = 10
RECALL = 0.95
TURNS = 3
# Freshet's classes of filter, and the share of rows that each matches at random.
CLASSES = {"none": 1.0, "equal-10%": 0.1, "contains-1%": 0.01}
LISTS = [256, 1024, 2048]
RERANK_FACTORS = [3, 5, 10, 20]


def kinds(dimensions):
    return ["Flat", "SQ8", f"PQ{dimensions // 2}x4fs,RFlat", "RaBitQfs,RFlat"]


def build(rows):
    """Every kind of index at every number of lists, by name."""
    indexes = {}
    for lists, kind in itertools.product(LISTS, kinds(rows.shape[1])):
        name = f"IVF{lists},{kind}"
        indexes[name] = faiss.index_factory(rows.shape[1], name)
        indexes[name].train(rows)
        indexes[name].add(rows)
    return indexes


class Setting:
    """An index with its search parameters."""

    def __init__(self, name, index, selector, probes, factor):
        self.name = f"{name} nprobe={probes}" + (f" k_factor={factor}" if factor else "")
        self.index = index
        self.inner = faiss.SearchParametersIVF(nprobe=probes, sel=selector)
        self.parameters = self.inner
        if factor:
            self.parameters = faiss.IndexRefineSearchParameters(k_factor=factor, base_index_params=self.inner)

    def search(self, queries):
        return self.index.search(queries, TOP_K, params=self.parameters)[1]

    def recall(self, queries, truth):
        return np.mean([np.isin(found, true).mean() for found, true in zip(self.search(queries), truth)])

    def microseconds(self, queries, batch):
        start = time.thread_time()
        for first in range(0, len(queries), batch):
            self.search(queries[first : first + batch])
        return 1e6 * (time.thread_time() - start) / len(queries)


def tune(indexes, selector, queries, truth):
    """For each index and depth of re-ranking, the fewest probes that reach the recall."""
    for name, index in indexes.items():
        for factor in RERANK_FACTORS if name.endswith("RFlat") else [None]:
            low, high, best = 1, faiss.extract_index_ivf(index).nlist, None
            while low <= high:
                probes = int((low * high) ** 0.5)
                setting = Setting(name, index, selector, probes, factor)
                if setting.recall(queries, truth) >= RECALL:
                    best, high = setting, probes - 1
                else:
                    low = probes + 1
            if best:
                yield best


def run_freshet(binary, files, rows, samples, name):
    """Its recall and microseconds for the class of filter."""
    arguments = ["--vectors", files[0], "--queries", files[1], "--segments", str(rows)]
    arguments += ["--metric", "euclidean", "--samples", str(samples), "--classes", name]
    output = subprocess.run([binary, *arguments], check=True, capture_output=True, text=True).stdout
    fields = next(line.split() for line in output.splitlines() if line.startswith(name))
    return float(fields[1]), float(fields[2])


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("data", type=pathlib.Path)
    parser.add_argument("--binary", default="target/release/examples/search")
    parser.add_argument("--threads", type=int, default=8, help="for building and tuning only")
    options = parser.parse_args()
    queries_file = next(options.data.glob("*-queries.npy"))
    files = [str(queries_file).replace("-queries.npy", ".npy"), str(queries_file)]
    rows, queries = (np.load(file).astype(np.float32) for file in files)

    faiss.omp_set_num_threads(options.threads)
    indexes = build(rows)
    for name, share in CLASSES.items():
        faiss.omp_set_num_threads(options.threads)
        matches = np.random.default_rng(1).random(len(rows)) < share
        bitmap = np.packbits(matches, bitorder="little")
        selector = faiss.IDSelectorBitmap(len(bitmap), faiss.swig_ptr(bitmap)) if share < 1 else None
        truth = np.flatnonzero(matches)[faiss.knn(queries, rows[matches], TOP_K)[1]]
        settings = list(tune(indexes, selector, queries, truth))

        faiss.omp_set_num_threads(1)
        print(f"{name}: microseconds of CPU a query", flush=True)
        # A batch of all the queries shares passes over the lists, which a server could not.
        batches = {"one query a call": 1, "all in one call": len(queries)}
        contenders = {
            label: sorted(settings, key=lambda setting: setting.microseconds(queries[:200], batch))[:3]
            for label, batch in batches.items()
        }
        for _ in range(TURNS):
            recall, ours = run_freshet(options.binary, files, len(rows), len(queries), name)
            print(f"  {ours:7.1f}  Freshet, recall {recall:.3f}")
            for label, batch in batches.items():
                times = [(s.microseconds(queries, batch), s.name) for s in contenders[label] * TURNS]
                print(f"  {min(times)[0]:7.1f}  faiss {faiss.__version__}, {label}: {min(times)[1]}", flush=True)


if __name__ == "__main__":
    main()
