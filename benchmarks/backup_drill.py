#!/usr/bin/env python3
"""Loses a cluster's bucket under load while a backup follows it, and measures what a restore brings back.

    benchmarks/backup_drill.py target/release/freshet --namespaces 60000 --writes 50 --seconds 180

Namespaces are created, and the first backup is taken, on quick buckets. Both then take 100-200 ms a request and ten
times that a listing. Writes go to a few busy namespaces and to many others, and a node is killed halfway. It exits
with 1 if a minute of writes is lost, or any write from before the time that the restore gives.
"""

import argparse
import asyncio
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
from datetime import datetime
from pathlib import Path
from typing import Any

MOST_LOST_SECONDS = 60
BUSY_NAMESPACES = 20
SETUP_CONNECTIONS = 96

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("program")
parser.add_argument("--namespaces", type=int, default=2000)
parser.add_argument("--writes", type=float, default=50, help="a second, of which half go to the busy namespaces")
parser.add_argument("--seconds", type=float, default=120)
parser.add_argument("--port", type=int, default=18100, help="the first of ten")
parser.add_argument("--folder", help="for the buckets")
options = parser.parse_args()
BUCKET, BACKUPS, NEW_BUCKET, METRICS, *NODES = range(options.port, options.port + 8)
children: list[subprocess.Popen[bytes]] = []


def environment(bucket: int) -> dict[str, str]:
    endpoints = {"AWS_ENDPOINT": f"http://127.0.0.1:{bucket}", "BACKUP_AWS_ENDPOINT": f"http://127.0.0.1:{BACKUPS}"}
    keys = {"AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b", "AWS_METADATA_ENDPOINT": "http://127.0.0.1:9"}
    return endpoints | keys | {"FRESHET_BUCKET": f"s3://cluster/{bucket}"}


def start(log: Path, line: str, bucket: int = BUCKET) -> subprocess.Popen[bytes]:
    with log.open("wb") as output:
        command = [os.path.abspath(options.program), *line.split()]
        children.append(subprocess.Popen(command, env=environment(bucket), stdout=output, stderr=output))
    return children[-1]


def start_node(folder: Path, port: int, bucket: int = BUCKET, role: str = "node") -> subprocess.Popen[bytes]:
    more = "--idle-release 10s --memory 6GiB" if role == "node" else ""
    line = f"{role} --create-cluster --listen 127.0.0.1:{port} --threads 2 --allow-keyless {more}"
    return start(folder / f"{port}.log", line, bucket)


def fetch(port: int, path: str, body: object = None, patience: float = 60) -> str:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", data, method="PUT" if data else "GET")
    deadline = time.time() + patience
    while True:
        try:
            return str(urllib.request.urlopen(request, timeout=60).read().decode())
        except OSError:
            if time.time() > deadline:
                raise
            time.sleep(0.2)


def set_latency(port: int, latency: str) -> None:
    faults = json.loads(fetch(port, "/_control/faults"))
    faults["all"]["latency"] = latency
    fetch(port, "/_control/faults", faults)


async def post(ports: list[int], path: str, body: object) -> Any:
    """Resends under one key until it has a 200 or a 404."""
    data, key = json.dumps(body).encode(), uuid.uuid4()
    head = f"POST {path} HTTP/1.1\r\nhost: 127.0.0.1\r\nconnection: close\r\nidempotency-key: {key}\r\n"
    for _ in range(240):
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", random.choice(ports))
            writer.write(f"{head}content-length: {len(data)}\r\n\r\n".encode() + data)
            reply = await reader.read()
            writer.close()
            if reply[9:12] in (b"200", b"404"):
                return json.loads(reply.partition(b"\r\n\r\n")[2])
        except OSError:
            pass
        await asyncio.sleep(0.5)
    raise TimeoutError(path)


async def for_each(names: list[str], work: Any) -> None:
    rest = iter(names)

    async def worker() -> None:
        for name in rest:
            await work(name)

    await asyncio.gather(*(worker() for _ in range(SETUP_CONNECTIONS)))


def row(id: int) -> dict[str, object]:
    return {"distance_metric": "cosine_distance", "upsert_rows": [{"id": id, "vector": [random.random() for _ in range(32)]}]}


def lag() -> float:
    return float(re.findall(r"^freshet_backup_lag_seconds (.*)", fetch(METRICS, "/metrics"), re.M)[0])


async def load(names: list[str], victim: subprocess.Popen[bytes]) -> tuple[list[tuple[float, str, int]], list[float]]:
    """Each acknowledged write with its time, and the lag in each second."""
    acknowledged: list[tuple[float, str, int]] = []
    lags: list[float] = []
    began = time.time()

    async def write(name: str, id: int) -> None:
        await post(NODES[:2] if victim.poll() is None else NODES[:1], f"/v2/namespaces/{name}", row(id))
        acknowledged.append((time.time(), name, id))

    writes = []
    for id in range(1, int(options.seconds * options.writes)):
        await asyncio.sleep(began + id / options.writes - time.time())
        writes.append(asyncio.create_task(write(random.choice(names[:BUSY_NAMESPACES] if id % 2 else names), id)))
        if time.time() - began > len(lags):
            lags.append(await asyncio.to_thread(lag))
        if time.time() - began > options.seconds / 2:
            victim.kill()
    for each in writes:
        each.cancel()
    return acknowledged, lags


async def drill(folder: Path) -> bool:
    emulators = [
        start(folder / f"{port}.log", f"emulator --listen 127.0.0.1:{port} --data {folder}/{port} --disposable")
        for port in (BUCKET, BACKUPS, NEW_BUCKET)
    ]
    fetch(BUCKET, "/_control/faults")
    cluster = [start_node(folder, NODES[0])]
    fetch(NODES[0], "/readyz")
    cluster += [start_node(folder, NODES[1]), start_node(folder, NODES[2], role="indexer")]
    fetch(NODES[1], "/readyz")
    names, began = [f"n{number}" for number in range(options.namespaces)], time.time()
    await for_each(names, lambda name: post(NODES[:2], f"/v2/namespaces/{name}", row(0)))
    print(f"Created {len(names)} namespaces in {time.time() - began:.0f} s.", flush=True)

    began, log = time.time(), folder / "follow.log"
    follower = start(log, f"backup --follow --to s3://backups/a --keep 1d --metrics-listen 127.0.0.1:{METRICS}")
    while "Lag" not in log.read_text() or lag() > 30:
        assert follower.poll() is None, log.read_text()
        time.sleep(1)
    print(f"The backup had caught up after {time.time() - began:.0f} s.", flush=True)
    for port in (BUCKET, BACKUPS):
        set_latency(port, "100-200")
    acknowledged, lags = await load(names, cluster[1])
    for process in [emulators[0], *cluster, follower]:
        process.kill()
    lost_at, half = time.time(), len(lags) // 2
    print(log.read_text()[-600:], end="")
    for label, part in [("Before", sorted(lags[:half])), ("After", sorted(lags[half:]))]:
        print(f"{label} the node was killed, the lag's median was {part[len(part) // 2]:.0f} s, and its most {part[-1]:.0f} s.")

    set_latency(BACKUPS, "0-0")
    start_node(folder, NODES[3], NEW_BUCKET)
    fetch(NODES[3], "/readyz")
    restored = start(folder / "restore.log", "restore --from s3://backups/a", NEW_BUCKET).wait()
    said = (folder / "restore.log").read_text()
    print(said[-600:], end="", flush=True)
    until = datetime.fromisoformat(re.findall(r"acknowledged before (\S+Z)", said)[0]).timestamp()
    present: set[tuple[str, int]] = set()

    async def read(name: str) -> None:
        reply = await post(NODES[3:], f"/v2/namespaces/{name}/query", {"rank_by": ["id", "asc"], "top_k": 10_000})
        present.update((name, each["id"]) for each in reply.get("rows", []))

    await for_each(sorted({name for _, name, _ in acknowledged}), read)
    lost = [at for at, name, id in acknowledged if (name, id) not in present]
    oldest = min(lost, default=lost_at)
    print(f"Of {len(acknowledged)} writes {len(lost)} were lost, the oldest {lost_at - oldest:.1f} s before the bucket.")
    print(f"The restore vouched for all until {lost_at - until:.1f} s before it.")
    return restored == 0 and until <= oldest and lost_at - oldest < MOST_LOST_SECONDS


with tempfile.TemporaryDirectory(dir=options.folder) as place:
    try:
        sys.exit(0 if asyncio.run(drill(Path(place))) else 1)
    finally:
        for child in children:
            child.kill()
            child.wait()
