"""PostgreSQL with pgvector: a table for each tenant, HNSW over `halfvec`, iterative scans and prepared statements.

A setting is `hnsw.ef_search`, or with 0 an exact scan.
"""

import os
import signal
import struct
import subprocess
import time
from pathlib import Path
from typing import Any

import psycopg
from service import Client, Service, Setting, free_port
from workload import ATTRIBUTES, TOP_K, Query, Rows, Vectors

SETTINGS = [
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
    "shared_buffers=2GB",
    "maintenance_work_mem=1500MB",
    "max_parallel_workers_per_gather=0",
    "jit=off",
    "random_page_cost=1.1",
    "enable_seqscan=off",
    "plan_cache_mode=force_generic_plan",
    "hnsw.iterative_scan=relaxed_order",
]


def half(vector: Vectors) -> bytes:
    """The binary form of a `halfvec`."""
    return struct.pack(">HH", len(vector), 0) + bytes(vector.astype(">f2").tobytes())


class PgvectorClient(Client):
    def __init__(self, port: int) -> None:
        self.link: Any = psycopg.connect(host="127.0.0.1", port=port, user="bench", dbname="postgres", autocommit=True)
        # Bytes then go as they are, and the server takes their type from the statement.
        dumper = type("Untyped", (psycopg.types.string.BytesBinaryDumper,), {"oid": 0})
        self.link.adapters.register_dumper(bytes, dumper)

    def search(self, query: Query, setting: Setting) -> list[int]:
        condition, values = (f"WHERE a{query.one_in} = %b", [query.value]) if query.one_in > 1 else ("", [])
        # An expression that the graph cannot order by makes the scan exact.
        order = "(v <#> %b::halfvec)" + ("" if setting else " + 0")
        effort = "SELECT set_config('hnsw.ef_search', %s, true), set_config('enable_sort', %s, true)"
        # Both go in one round trip, and one transaction.
        with self.link.pipeline():
            self.link.execute(effort, [str(setting or 1), "off" if setting else "on"], prepare=True)
            select = f"SELECT id FROM t{query.tenant} {condition} ORDER BY {order} LIMIT {TOP_K}"
            found = self.link.execute(select, [*values, half(query.vector)], prepare=True)
        return [id for (id,) in found]

    def write(self, tenant: int, rows: Rows) -> None:
        with self.link.cursor().copy(f"COPY t{tenant} FROM STDIN (FORMAT BINARY)") as copy:
            copy.set_types(["int4"] * (1 + len(ATTRIBUTES)) + ["bytea"])
            for id, vector, attributes in rows.each():
                copy.write_row([id, *attributes.values(), half(vector)])


class Pgvector(Service):
    name = "pgvector"
    ladders = [[0], [10, 16, 24, 40, 64, 100, 160, 250, 400, 640, 1000]]

    def __init__(self, programs: Path, folder: Path) -> None:
        # PostgreSQL refuses to run as root.
        user = "nobody" if os.geteuid() == 0 else None
        folder.chmod(0o777)
        creating = [str(programs / "initdb"), "--username=bench", "--auth=trust", "data"]
        subprocess.run(creating, user=user, cwd=folder, check=True, stdout=subprocess.DEVNULL)
        self.port = free_port()
        command = [str(programs / "postgres"), "-D", "data", "-p", str(self.port), *(f"--{it}" for it in SETTINGS)]
        with open(folder / "log", "w") as log:
            self.process = subprocess.Popen(command, user=user, cwd=folder, stderr=log)
        self.pid = self.process.pid
        while "ready to accept connections" not in (folder / "log").read_text():
            if self.process.poll() is not None:
                raise RuntimeError((folder / "log").read_text())
            time.sleep(0.2)

    def connect(self) -> PgvectorClient:
        return PgvectorClient(self.port)

    def load(self, tenant: int, rows: Rows) -> None:
        client, columns = self.connect(), "".join(f"{name} int, " for name in ATTRIBUTES)
        vector = f"v halfvec({rows.vectors.shape[1]}) STORAGE PLAIN"
        client.link.execute("CREATE EXTENSION IF NOT EXISTS vector")
        client.link.execute(f"CREATE TABLE t{tenant} (id int PRIMARY KEY, {columns}{vector})")
        client.write(tenant, rows)
        for index in ["USING hnsw (v halfvec_ip_ops)", *(f"({name})" for name in ATTRIBUTES)]:
            client.link.execute(f"CREATE INDEX ON t{tenant} {index}")
        client.link.execute(f"VACUUM ANALYZE t{tenant}")

    def stop(self) -> None:
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()
