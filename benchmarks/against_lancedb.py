"""Measures Freshet and LanceDB on the same emulated bucket, data, recall and client loop.

    pip install lancedb==0.42.1 aiohttp numpy
    python3 benchmarks/against_lancedb.py --vectors rows.npy --queries queries.npy

Every figure is one line of a Markdown table. Loops are closed, since LanceDB runs in this process.
"""

import argparse
import asyncio
import base64
import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
from datetime import timedelta
from pathlib import Path

# Its default thread counts suit a local disk, and double a cold query's time on a distant bucket.
os.environ.update(LANCE_CPU_THREADS="64", LANCE_IO_THREADS="256", LANCEDB_LOG="error")

import aiohttp
import lancedb
import numpy as np
import pyarrow as pa
from lancedb import index as indexes

TOP_K = 10
# Each row has one of this many tags, and each query filters on one.
TAGS = 10
RECALL_QUERIES = 200
EFFORTS = [round(8 * 1.25**step) for step in range(18)]
ROWS_PER_PARTITION = 1000
WARM_QUERIES = 100
COLD_QUERIES = 7
WRITE_SECONDS = 15
# Writers at once, and the rows of each batch.
WRITE_LOADS = [(1, 10), (16, 10), (256, 10), (1, 10_000), (4, 10_000)]
LOAD_BATCH_ROWS = 10_000
WRITE_MODES = ["append", "upsert", "log-mode"]
VECTOR_INDEXES = {"IVF_FLAT": indexes.IvfFlat, "IVF_SQ": indexes.IvfSq, "IVF_HNSW_SQ": indexes.HnswSq}


class Data:
    def __init__(self, vectors, queries):
        self.vectors = np.load(vectors).astype(np.float32)
        self.queries = np.load(queries).astype(np.float32)
        self.unused_id = len(self.vectors)

    def rows(self, ids):
        return ids, self.vectors[ids % len(self.vectors)], ids % TAGS

    def new_rows(self, count):
        self.unused_id += count
        ids, vectors, tags = self.rows(np.arange(self.unused_id - count, self.unused_id))
        return ids, vectors + np.random.normal(0, 0.02, vectors.shape).astype(np.float32), tags

    def query(self, number):
        return self.queries[number % len(self.queries)], number % TAGS

    async def recall(self, search):
        turns = asyncio.Semaphore(16)

        async def found(number):
            vector, tag = self.query(number)
            distances = np.square(self.vectors[tag::TAGS] - vector).sum(axis=1)
            nearest = set(np.argpartition(distances, TOP_K)[:TOP_K] * TAGS + tag)
            async with turns:
                return len(nearest & set(await search(vector, tag))) / TOP_K

        return np.mean(await asyncio.gather(*map(found, range(RECALL_QUERIES))))


class Cluster:
    """One node, one indexer and the emulator, which LanceDB uses as well."""

    def __init__(self, arguments, directory, http):
        self.arguments, self.directory, self.http = arguments, directory, http

    async def start(self):
        description = self.directory / "cluster.json"
        description.unlink(missing_ok=True)
        flags = f"dev --nodes 1 --indexers 1 --port 0 --grace 5000 --latency {self.arguments.latency}"
        command = [self.arguments.binary, *flags.split(), "--data", self.directory]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        while not description.exists():
            assert self.process.poll() is None, "the cluster did not start"
            await asyncio.sleep(0.1)
        described = json.loads(description.read_text())
        self.node, self.bucket_url = described["nodes"][0], described["bucket"]["url"]
        self.headers = {"Authorization": f"Bearer {described['api_key']}"}
        # By default a listing takes ten times as long as a read, and LanceDB lists for every query.
        async with self.http.put(f"{self.bucket_url}/_control/faults", json={"all": {"list_factor": 1}}) as reply:
            reply.raise_for_status()

    def stop(self):
        self.process.terminate()
        self.process.wait()

    async def bucket_requests(self):
        """So far, apart from the roster's, whose rate does not depend on the load."""
        async with self.http.get(f"{self.bucket_url}/_control/stats") as reply:
            kinds = (await reply.json(content_type=None))["by_kind"]
        kinds.pop("roster", None)
        return sum(counts[verb] for counts in kinds.values() for verb in ("get", "put", "list", "delete"))

    async def call(self, method, path, body=None):
        async with self.http.request(method, self.node["url"] + path, json=body, headers=self.headers) as reply:
            reply.raise_for_status()
            return await reply.json()

    async def search(self, vector, tag):
        body = {"rank_by": ["vector", "ANN", vector.tolist()], "filters": ["tag", "Eq", tag], "top_k": TOP_K}
        return [row["id"] for row in (await self.call("POST", "/v2/namespaces/rows/query", body))["rows"]]

    async def upsert(self, rows):
        ids, vectors, tags = rows
        encoded = [base64.b64encode(vector.tobytes()).decode() for vector in vectors]
        columns = {"id": ids.tolist(), "vector": encoded, "tag": tags.tolist()}
        body = {"upsert_columns": columns, "distance_metric": "euclidean_squared"}
        await self.call("POST", "/v2/namespaces/rows", body)

    async def await_indexing(self):
        while (await self.call("GET", "/v1/namespaces/rows/metadata"))["index"]["status"] != "up-to-date":
            await asyncio.sleep(0.5)


async def timed(work):
    started = time.perf_counter()
    await work
    return time.perf_counter() - started


def report(name, seconds, requests, remark=""):
    p50, p99 = np.percentile(seconds or [np.nan], [50, 99]) * 1000
    each = requests / max(len(seconds), 1)
    print(f"| {name} | {len(seconds)} | {p50:,.1f} | {p99:,.1f} | {each:.1f} | {remark} |", flush=True)


async def measure_queries(name, cluster, data, search, count=WARM_QUERIES, remark=""):
    before = await cluster.bucket_requests()
    numbers = range(RECALL_QUERIES, RECALL_QUERIES + count)
    seconds = [await timed(search(*data.query(number))) for number in numbers]
    report(name, seconds, await cluster.bucket_requests() - before, remark)


async def measure_writes(name, cluster, data, write, loads):
    for writers, rows in loads:
        seconds, failures = [], []
        before, started = await cluster.bucket_requests(), time.perf_counter()

        async def writer():
            while time.perf_counter() < started + WRITE_SECONDS:
                try:
                    seconds.append(await timed(write(data.new_rows(rows))))
                except (RuntimeError, OSError, aiohttp.ClientError) as error:
                    failures.append(error)

        await asyncio.gather(*(writer() for _ in range(writers)))
        rate = len(seconds) / (time.perf_counter() - started)
        remark = f"{rate:,.1f} batches/s, {rate * rows:,.0f} rows/s, {len(failures)} failed"
        requests = await cluster.bucket_requests() - before
        report(f"{name}, {writers} x {rows:,} rows", seconds, requests, remark)


async def is_seen_at_once(data, write, search):
    ids, vectors, tags = rows = data.new_rows(1)
    await write(rows)
    seen = ids[0] in await search(vectors[0], int(tags[0]))
    return "sees a write just acknowledged" if seen else "MISSES a write just acknowledged"


async def measure_freshet(cluster, data):
    batches = np.array_split(np.arange(len(data.vectors)), len(data.vectors) // LOAD_BATCH_ROWS + 1)
    for ids in batches:
        await cluster.upsert(data.rows(ids))
    await cluster.await_indexing()
    # A namespace that has gone quiet gets a last merge.
    await asyncio.sleep(15)
    recall = await data.recall(cluster.search)
    await measure_queries("Freshet: warm", cluster, data, cluster.search, remark=f"recall {recall:.3f}")
    seconds, requests = [], 0
    for number in range(COLD_QUERIES):
        cluster.stop()
        shutil.rmtree(cluster.node["cache_dir"])
        await cluster.start()
        seconds.append(await timed(cluster.search(*data.query(number))))
        requests += await cluster.bucket_requests()
    report("Freshet: cold", seconds, requests, "requests include the node's start")
    await measure_writes("Freshet: upsert", cluster, data, cluster.upsert, WRITE_LOADS[:2])
    seen = await is_seen_at_once(data, cluster.upsert, cluster.search)
    await measure_queries("Freshet: after writes", cluster, data, cluster.search, remark=seen)
    await measure_writes("Freshet: upsert", cluster, data, cluster.upsert, WRITE_LOADS[2:])
    # Nothing of Freshet's may be running while LanceDB is measured.
    await cluster.call("DELETE", "/v2/namespaces/rows")
    await asyncio.sleep(15)


def arrow(rows):
    ids, vectors, tags = rows
    vectors = pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])
    schema = pa.schema([pa.field("id", pa.int64(), False), ("vector", vectors.type), ("tag", pa.int64())])
    return pa.table([ids, vectors, tags], schema=schema)


async def connect(cluster, strong=True):
    """With empty caches, each large enough for everything."""
    options = {"endpoint": cluster.bucket_url, "allow_http": "true", "region": "us-east-1"}
    return await lancedb.connect_async(
        "s3://lancedb/tables",
        storage_options={**options, "access_key_id": "lancedb", "secret_access_key": "unchecked"},
        read_consistency_interval=timedelta(0) if strong else None,
        session=lancedb.Session(index_cache_size_bytes=8 << 30, metadata_cache_size_bytes=1 << 30),
    )


async def open_warm(cluster, name, strong=True):
    table = await (await connect(cluster, strong)).open_table(name)
    await asyncio.gather(*(table.prewarm_index(index.name) for index in await table.list_indices()))
    return table


def searcher(table, effort):
    """`effort` is the partitions to probe and, in a graph, the candidates to keep."""

    async def search(vector, tag):
        query = table.vector_search(vector).where(f"tag = {tag}").nprobes(effort).ef(max(effort, TOP_K)).limit(TOP_K)
        return (await query.select(["id", "_distance"]).to_arrow())["id"].to_pylist()

    return search


def upserter(table):
    def upsert(rows):
        return table.merge_insert("id").when_matched_update_all().when_not_matched_insert_all().execute(arrow(rows))

    return upsert


async def create_table(cluster, data, name, kind):
    """Returns the number of partitions."""
    rows = len(data.vectors)
    table = await (await connect(cluster)).create_table(name, arrow(data.rows(np.arange(rows))))
    # A graph index wants one partition for about a million rows.
    partitions = max(1, rows // (1 << 20 if "HNSW" in kind else ROWS_PER_PARTITION))
    await table.create_index("vector", config=VECTOR_INDEXES[kind](distance_type="l2", num_partitions=partitions))
    await table.create_index("tag", config=indexes.Bitmap())
    await table.create_index("id", config=indexes.BTree())
    return partitions


async def least_effort(data, table, wanted_recall):
    """Returns it with the recall that it reaches."""
    for effort in EFFORTS:
        recall = await data.recall(searcher(table, effort))
        if recall >= wanted_recall:
            break
    return effort, recall


async def measure_lancedb_queries(cluster, data, kind, wanted_recall):
    partitions = await create_table(cluster, data, kind, kind)
    stale = await open_warm(cluster, kind, strong=False)
    effort, recall = await least_effort(data, stale, wanted_recall)
    remark = f"recall {recall:.3f}, effort {effort}, {partitions} partitions"
    strong = searcher(await open_warm(cluster, kind), effort)
    await strong(*data.query(0))
    await measure_queries(f"LanceDB {kind}: warm", cluster, data, strong, remark=remark)
    await measure_queries(f"LanceDB {kind}: warm, consistency off", cluster, data, searcher(stale, effort))

    async def open_and_search(vector, tag):
        # A table that has just been opened is up to date, so it need not check again.
        table = await (await connect(cluster, strong=False)).open_table(kind)
        await searcher(table, effort)(vector, tag)

    await measure_queries(f"LanceDB {kind}: cold", cluster, data, open_and_search, COLD_QUERIES)


async def measure_lancedb_writes(cluster, data, mode, wanted_recall):
    await create_table(cluster, data, mode, "IVF_FLAT")
    effort, _ = await least_effort(data, await open_warm(cluster, mode, strong=False), wanted_recall)
    table, reader = await open_warm(cluster, mode), await open_warm(cluster, mode)
    if mode == "log-mode":
        await table.set_unenforced_primary_key("id")
        await table.enable_rte(lancedb.RTEWriteSpec.unsharded())
    # Otherwise its commits conflict, and 256 writers would only take longer to fail.
    loads = [load for load in WRITE_LOADS if mode == "log-mode" or load[0] < 256]
    write = (lambda rows: table.add(arrow(rows))) if mode == "append" else upserter(table)
    await write(data.new_rows(1))
    await measure_writes(f"LanceDB: {mode}", cluster, data, write, loads[:2])
    for who, search in (("writer", searcher(table, effort)), ("other client", searcher(reader, effort))):
        seen = await is_seen_at_once(data, write, search)
        await measure_queries(f"LanceDB: after {mode}, {who}", cluster, data, search, 15, seen)
    await measure_writes(f"LanceDB: {mode}", cluster, data, write, loads[2:])


async def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--vectors", required=True, help="a .npy file of rows")
    parser.add_argument("--queries", required=True, help="a .npy file of held-out queries")
    parser.add_argument("--binary", default="target/release/freshet")
    parser.add_argument("--latency", default="100-200", help="of each bucket request, in ms")
    parser.add_argument("--recall", type=float, default=0.97, help="LanceDB's target: just under Freshet's")
    parts = ["freshet", *VECTOR_INDEXES, *WRITE_MODES]
    parser.add_argument("--only", nargs="+", choices=parts, default=parts)
    arguments = parser.parse_args()
    data = Data(arguments.vectors, arguments.queries)
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="freshet-lancedb-")))
        http = await stack.enter_async_context(aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)))
        cluster = Cluster(arguments, directory, http)
        await cluster.start()
        stack.callback(cluster.stop)
        print("| Case | n | p50 ms | p99 ms | Bucket requests each | |\n|---|---|---|---|---|---|")
        for part in arguments.only:
            if part == "freshet":
                await measure_freshet(cluster, data)
            elif part in VECTOR_INDEXES:
                await measure_lancedb_queries(cluster, data, part, arguments.recall)
            else:
                await measure_lancedb_writes(cluster, data, part, arguments.recall)


asyncio.run(main())
