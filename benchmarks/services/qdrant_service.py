"""Qdrant's engine, as its makers' library `qdrant-edge-py`, behind a minimal server. It is not the Qdrant server.

Each tenant has a shard of one segment, with HNSW over int8 vectors, and indexes on the filters that are made before
the graph. Only the CPU inside the engine's calls counts, so any real server would cost more. Its optimiser runs while
loading, and not during later writes. A negative setting is that `ef` with ACORN.
"""

import multiprocessing
import os
import time
from multiprocessing import connection
from pathlib import Path
from typing import Any

from service import Client, Service, Setting
from workload import ATTRIBUTES, TOP_K, Query, Rows

EFS = [10, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 1024]
BATCH_ROWS = 2_000


class Engine:
    def __init__(self, folder: Path) -> None:
        os.environ["QDRANT__TELEMETRY_DISABLED"] = "true"
        import qdrant_edge

        self.qdrant: Any = qdrant_edge
        self.folder, self.seconds = folder, 0.0
        self.shards: dict[int, Any] = {}

    def create(self, tenant: int, dimensions: int) -> None:
        qdrant, threads = self.qdrant, len(os.sched_getaffinity(0))
        config = qdrant.EdgeConfig(
            vectors=qdrant.EdgeVectorParams(dimensions, qdrant.Distance.Cosine),
            hnsw_config=qdrant.HnswIndexConfig(
                m=16, ef_construct=100, full_scan_threshold=10_000, max_indexing_threads=threads
            ),
            quantization_config=qdrant.ScalarQuantizationConfig(qdrant.ScalarType.Int8, 0.99, always_ram=True),
            optimizers=qdrant.EdgeOptimizersConfig(
                default_segment_number=1, max_segment_size=10**8, indexing_threshold=1_000
            ),
            max_search_threads=1,
        )
        (self.folder / str(tenant)).mkdir()
        shard = self.shards[tenant] = qdrant.EdgeShard.create(str(self.folder / str(tenant)), config)
        for name in ATTRIBUTES:
            shard.update(qdrant.UpdateOperation.create_field_index(name, qdrant.PayloadSchemaType.Integer))

    def optimize(self, tenant: int) -> None:
        while self.shards[tenant].optimize():
            pass

    def write(self, tenant: int, rows: Rows) -> None:
        points = [self.qdrant.Point(id, vector.tolist(), attributes) for id, vector, attributes in rows.each()]
        self.charge(self.shards[tenant].update, self.qdrant.UpdateOperation.upsert_points(points))

    def search(self, query: Query, setting: Setting) -> list[int]:
        qdrant = self.qdrant
        parameters = qdrant.SearchParams(
            hnsw_ef=abs(setting),
            quantization=qdrant.QuantizationSearchParams(rescore=True, oversampling=1.5),
            acorn=qdrant.AcornSearchParams(enable=setting < 0, max_selectivity=0.6),
        )
        condition = qdrant.FieldCondition(f"a{query.one_in}", qdrant.MatchValue(query.value))
        request = qdrant.SearchRequest(
            qdrant.Query.Nearest(query.vector.tolist()),
            TOP_K,
            filter=qdrant.Filter(must=[condition]) if query.one_in > 1 else None,
            params=parameters,
            with_vector=False,
            with_payload=False,
        )
        return [point.id for point in self.charge(self.shards[query.tenant].search, request)]

    def charge(self, call: Any, argument: object) -> Any:
        before = time.process_time()
        result = call(argument)
        self.seconds += time.process_time() - before
        return result

    def cpu_seconds(self) -> float:
        return self.seconds


def serve(listener: connection.Listener, doorbell: connection.Connection, folder: Path) -> None:
    """Answers calls of the engine's methods in turn. Whoever connects first rings the doorbell."""
    engine, links = Engine(folder), [doorbell]
    while True:
        ready = connection.wait(links)
        for link in [it for it in links if it in ready]:
            try:
                call = link.recv()
            except (EOFError, ConnectionError):
                links.remove(link)
                continue
            if link is doorbell:
                links.append(listener.accept())
            else:
                link.send(getattr(engine, call[0])(*call[1:]))


class QdrantClient(Client):
    def __init__(self, link: connection.Connection) -> None:
        self.link = link

    def call(self, *call: object) -> Any:
        self.link.send(call)
        return self.link.recv()

    def search(self, query: Query, setting: Setting) -> list[int]:
        return list(self.call("search", query, setting))

    def write(self, tenant: int, rows: Rows) -> None:
        self.call("write", tenant, rows)


class Qdrant(Service):
    name = "Qdrant's engine"
    ladders = [EFS, [-ef for ef in EFS]]

    def __init__(self, folder: Path) -> None:
        self.listener = connection.Listener(str(folder / "socket"), backlog=64)
        doorbell, self.doorbell = multiprocessing.Pipe(duplex=False)
        self.process = multiprocessing.get_context("fork").Process(target=serve, args=(self.listener, doorbell, folder))
        self.process.start()
        self.pid = self.process.pid or 0

    def connect(self) -> QdrantClient:
        link = connection.Client(self.listener.address)
        self.doorbell.send(None)
        return QdrantClient(link)

    def load(self, tenant: int, rows: Rows) -> None:
        client = self.connect()
        client.call("create", tenant, rows.vectors.shape[1])
        for start in range(0, len(rows.vectors), BATCH_ROWS):
            client.write(tenant, rows.part(start, BATCH_ROWS))
        client.call("optimize", tenant)

    def cpu_seconds(self) -> float:
        return float(self.connect().call("cpu_seconds"))

    def stop(self) -> None:
        self.process.kill()
        self.process.join()
        self.listener.close()
