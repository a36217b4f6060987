#!/usr/bin/env python3
"""Looks for leaks: loads a cluster on this machine for an hour, under faults, and fails if what it holds grows.

    soak.py target/release/freshet target/soak

The amount of live data is constant. Some namespaces are overwritten without end, and others are created, branched and
deleted. Half of the processes are only paused and cut off, never restarted, so that a leak in them adds up. At the end
everything is deleted, and must leave the bucket. The folder keeps the logs, and the samples in `samples.jsonl`.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import time
import urllib.parse
import uuid
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

NODES = ["node-0", "node-1", "node-2", "node-3"]
MEMBERS = [*NODES, "indexer-0", "indexer-1"]
NEVER_RESTARTED = ["node-0", "node-1", "indexer-0"]
NODE_FLAGS = (
    "--exclusive-name --memory 2GiB --cache-memory 32MiB --cache-disk 128MiB "
    "--grace 5s --purge-within 60s --idle-release 10s"
).split()
# `--purge-within`, three times `--grace`, and a minute.
PURGE_DEADLINE = 60 + 3 * 5 + 60
PATIENCE = 180
SAMPLE_INTERVAL = 15
# Receipts are kept for five minutes, so their number rises until then.
WARM_UP = 360
MAX_GROWTH = 1.15
# Growth of less than this is noise. The key is the last word of a sample's name.
SLACK = {"bytes": 16 << 20, "descriptors": 8, "connections": 16, "threads": 8, "objects": 100}
# Each lasting namespace's number of ids, and the longest rest between its writes. The quiet ones get released.
LASTING = {"large": (20_000, 0.2), "pinned": (3000, 0.2)} | {f"quiet-{number}": (200, 40.0) for number in range(12)}
CHURNING_CLIENTS = 6
REUSED_NAMES = 5
DIMENSIONS = 64
MAX_SEAL_BYTES = 128

Json = dict[str, Any]
Sample = dict[str, int]


class Cluster:
    def __init__(self, program: str, folder: Path) -> None:
        self.program, self.folder, self.key = program, folder, uuid.uuid4().hex
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.statuses: Counter[int] = Counter()
        # A bound socket keeps a port from others while its process is down.
        self.reservations = {name: socket.socket() for name in ["emulator", *MEMBERS]}
        for reservation in self.reservations.values():
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
        # `freshet dev` takes its former port back unless the UDP port of that number is bound, by us or by another.
        self.marks = {name: socket.socket(type=socket.SOCK_DGRAM) for name in self.reservations}
        for name, mark in self.marks.items():
            with contextlib.suppress(OSError):
                mark.bind(self.reservations[name].getsockname())

    def address(self, name: str) -> str:
        return f"127.0.0.1:{self.reservations[name].getsockname()[1]}"

    def start(self, name: str, *extra_flags: str) -> None:
        role, data = name.split("-")[0], str(self.folder / "data" / name)
        member_flags = ["--bucket", "s3://freshet", "--name", name, "--threads", "2"]
        flags = {
            "emulator": ["--data", data, "--latency", "20-60", "--disposable"],
            "node": [*member_flags, *NODE_FLAGS, "--cache-dir", data],
            "indexer": [*member_flags, "--memory", "1GiB"],
        }[role]
        variables = {
            "AWS_ENDPOINT_URL": f"http://{self.address('emulator')}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "unused",
            "AWS_METADATA_ENDPOINT": "http://127.0.0.1:9",
            "FRESHET_API_KEY": self.key,
        }
        command = [self.program, role, "--listen", self.address(name), *flags, *extra_flags]
        with open(self.folder / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(command, env=variables, stdout=log, stderr=log)
        self.insist("GET", "/freshet?list-type=2" if role == "emulator" else "/readyz", to=name)

    def send(self, name: str, method: str, path: str, body: Json | None, key: str) -> tuple[int, str]:
        """The status is 0 if no reply came."""
        headers = {"Content-Type": "application/json", "Idempotency-Key": key}
        if name in NODES:
            headers["Authorization"] = f"Bearer {self.key}"
        connection = http.client.HTTPConnection(self.address(name), timeout=random.choice([1, 30, 30]))
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            reply = connection.getresponse()
            return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def insist(self, method: str, path: str, body: Json | None = None, to: str | None = None) -> str:
        key, deadline = uuid.uuid4().hex, time.monotonic() + PATIENCE
        while True:
            status, text = self.send(to or random.choice(NODES), method, path, body, key)
            if to is None:
                self.statuses[status] += 1
            if status in (200, 204):
                return text
            if status not in (0, 408, 429, 503) or time.monotonic() > deadline:
                raise RuntimeError(f"{method} {path} got {status}: {text}")
            time.sleep(0.2)

    def objects(self) -> Iterator[tuple[str, int]]:
        """Each key in the bucket, with its size."""
        last = ""
        while True:
            page = self.insist("GET", f"/freshet?list-type=2&start-after={urllib.parse.quote(last)}", to="emulator")
            for last, size in re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)</Size>", page, re.DOTALL):
                yield last, int(size)
            if "<IsTruncated>true" not in page:
                return


def words(count: int) -> str:
    """Common words, and rare ones that are always new."""
    return " ".join(f"w{int(random.paretovariate(0.3))}" for _ in range(count))


def vector() -> list[float]:
    return [round(random.gauss(0, 1), 3) for _ in range(DIMENSIONS)]


def write(cluster: Cluster, name: str, ids: Iterable[int], deletes: Iterable[int] = ()) -> None:
    body = {
        "upsert_rows": [{"id": id, "vector": vector(), "text": words(30), "group": id % 10} for id in ids],
        "deletes": list(deletes),
        "schema": {"text": {"type": "string", "full_text_search": True}},
        "distance_metric": "cosine_distance",
    }
    cluster.insist("POST", f"/v2/namespaces/{name}", body)


def query(cluster: Cluster, name: str) -> None:
    nearest = {"rank_by": ["vector", "ANN", vector()], "filters": ["group", "Lte", random.randrange(10)], "top_k": 10}
    keywords = {"rank_by": ["text", "BM25", words(3)], "top_k": 10, "include_attributes": ["text"]}
    phrase = {"filters": ["text", "ContainsTokenSequence", words(2)], "aggregate_by": {"rows": ["Count"]}}
    bodies: list[Json] = [nearest, keywords, phrase, {"queries": [nearest, keywords]}]
    cluster.insist("POST", f"/v2/namespaces/{name}/query", random.choice(bodies))
    time.sleep(0.02)


def overwrite(cluster: Cluster, name: str) -> None:
    size, rest = LASTING[name]
    ids = random.sample(range(size), 50)
    query(cluster, name)
    write(cluster, name, ids[:48], deletes=ids[48:])
    time.sleep(random.uniform(0, rest))


def churn(cluster: Cluster, client: int) -> None:
    """The whole life of a namespace and of its branch. Half of the names have never been used."""
    name = f"brief-{client}-{random.choice([uuid.uuid4().hex, str(random.randrange(REUSED_NAMES))])}"
    pair = [name, f"{name}-branch"]
    write(cluster, name, range(100))
    query(cluster, name)
    cluster.insist("POST", f"/v2/namespaces/{pair[1]}", {"branch_from_namespace": name})
    write(cluster, pair[1], range(90, 110))
    time.sleep(random.choice([0, 0, 2, 15]))
    across = {"namespaces": pair, "rank_by": ["id", "asc"], "top_k": 1000}
    rows = json.loads(cluster.insist("POST", "/v2/query", across))["rows"]
    if len(rows) != 100 + 110:
        raise RuntimeError(f"{name} and its branch have {len(rows)} rows")
    for doomed in random.sample(pair, 2):
        cluster.insist("DELETE", f"/v2/namespaces/{doomed}")


def strike(cluster: Cluster) -> None:
    time.sleep(random.uniform(5, 20))
    name, length = random.choice(MEMBERS), random.uniform(0.5, 8)
    process = cluster.processes[name]
    if process.poll() is not None:
        raise RuntimeError(f"{name} exited with {process.returncode}")
    bucket_faults: dict[str, Json] = {
        "cut": {"cut": [name]},
        "outage": {"cut": ["*"]},
        "flaky": {"all": {"unavailable_share": 0.1, "dropped_reply_share": 0.1, "late_put_share": 0.1}},
    }
    fault = random.choice(["pause", "pause", *bucket_faults, *["kill", "stop"] * 3 * (name not in NEVER_RESTARTED)])
    print(f"{time.strftime('%T')} {fault} {name} {length:.1f}", flush=True)
    if fault in bucket_faults:
        cluster.insist("PUT", "/_control/faults", bucket_faults[fault], to="emulator")
        time.sleep(length)
        cluster.insist("PUT", "/_control/faults", {}, to="emulator")
    elif fault == "pause":
        process.send_signal(signal.SIGSTOP)
        time.sleep(length)
        process.send_signal(signal.SIGCONT)
    else:
        process.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
        process.wait(PATIENCE)
        time.sleep(length)
        cluster.start(name)


def count_descriptors(cluster: Cluster, process: Path) -> tuple[int, int]:
    """Those of connections to the bucket, and all others."""
    port = cluster.reservations["emulator"].getsockname()[1]
    targets = []
    for link in (process / "fd").iterdir():
        with suppress(FileNotFoundError):
            targets.append(os.readlink(link))
    sockets = map(str.split, (process / "net/tcp").read_text().splitlines())
    to_bucket = {f"socket:[{fields[9]}]" for fields in sockets if fields[2].endswith(f":{port:04X}")}
    connections = sum(target in to_bucket for target in targets)
    return connections, len(targets) - connections


def take_sample(cluster: Cluster, samples: list[Sample]) -> None:
    sample: Counter[str] = Counter(time=int(time.monotonic()))
    for name in NEVER_RESTARTED:
        process = Path(f"/proc/{cluster.processes[name].pid}")
        status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
        sample[f"{name} memory bytes"] = int(status["RssAnon"].split()[0]) << 10
        sample[f"{name} threads"] = int(status["Threads"])
        sample[f"{name} bucket connections"], sample[f"{name} other descriptors"] = count_descriptors(cluster, process)
    for key, size in cluster.objects():
        kind = kind_of(key, size)
        sample.update({f"{kind} objects": 1, f"{kind} bytes": size})
    samples.append(sample)
    with open(cluster.folder / "samples.jsonl", "a") as file:
        print(json.dumps(sample), file=file)
    time.sleep(SAMPLE_INTERVAL)


def kind_of(key: str, size: int) -> str:
    """Each name keeps a head, a floor and a mark for good, and its owners leave seals. Records of usage stay too."""
    folders = key.split("/")
    kind = folders[2] if folders[0] == "namespaces" else folders[0]
    is_seal = kind == "log" and size <= MAX_SEAL_BYTES
    return "permanent" if is_seal or kind in ("heads", "floors", "names", "usage") else kind


def find_growth(samples: list[Sample]) -> Iterator[str]:
    """Compares the medians of the first and the last third of the samples after the warm-up."""
    warm = [sample for sample in samples if sample["time"] > samples[0]["time"] + WARM_UP]
    third = len(warm) // 3
    if third < 3:
        yield "the run was too short to show growth"
        return
    for name in sorted({name for sample in warm for name in sample} - {"time"}):
        parts = (warm[:third], warm[third:-third], warm[-third:])
        series = [[sample.get(name, 0) for sample in part] for part in parts]
        # Each fault fills the pool of connections for a while. A leak would raise its lowest level.
        first, middle, last = (min(it) if name.endswith("connections") else statistics.median_low(it) for it in series)
        print(f"{name:28}{first:15,}{middle:15,}{last:15,}")
        if not name.startswith("permanent") and last > max(first * MAX_GROWTH, first + SLACK[name.split()[-1]]):
            yield f"{name} grew from {first:,} to {last:,}"


def find_garbage(cluster: Cluster) -> list[str]:
    for name in LASTING:
        cluster.insist("DELETE", f"/v2/namespaces/{name}")
    deadline = time.monotonic() + PURGE_DEADLINE
    while True:
        is_due = time.monotonic() > deadline
        left = [key for key, size in cluster.objects() if kind_of(key, size) in ("log", "segments", "checkpoints")]
        if is_due or not left:
            return [f"{key} was left in the bucket" for key in left]
        time.sleep(5)


def soak(cluster: Cluster, seconds: float) -> list[str]:
    """Returns what went wrong."""
    cluster.start("emulator")
    for name in MEMBERS:
        cluster.start(name, *["--create-cluster"] * (name == MEMBERS[0]))
    for name, (size, _) in LASTING.items():
        write(cluster, name, range(size))
    cluster.insist("PATCH", "/v1/namespaces/pinned/metadata", {"pinning": {"replicas": 3}})
    samples: list[Sample] = []
    failures: list[str] = []
    end = time.monotonic() + seconds

    def repeat(step: Callable[[], None]) -> None:
        while time.monotonic() < end:
            try:
                step()
            except Exception as error:
                print(f"{time.strftime('%T')} {error!r}", flush=True)
                failures.append(repr(error))
                time.sleep(1)

    steps = [partial(strike, cluster), partial(take_sample, cluster, samples)]
    steps += [partial(overwrite, cluster, name) for name in LASTING]
    steps += [partial(query, cluster, name) for name in ("large", "pinned")] * 2
    steps += [partial(churn, cluster, client) for client in range(CHURNING_CLIENTS)]
    with ThreadPoolExecutor(len(steps)) as pool:
        try:
            list(pool.map(repeat, steps))
        finally:
            end = 0  # An interrupt ends the threads too.
    print("Replies by status:", dict(cluster.statuses))
    failures += [f"{name} exited" for name, process in cluster.processes.items() if process.poll() is not None]
    return [*failures, *find_growth(samples), *find_garbage(cluster)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program", help="an optimised build of freshet")
    parser.add_argument("folder", type=Path, help="a new folder for the logs and the samples")
    parser.add_argument("--minutes", type=float, default=60, help="how long the load lasts (default: 60)")
    options = parser.parse_args()
    if options.folder.exists():
        parser.error(f"{options.folder} exists already")
    options.folder.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cluster = Cluster(options.program, options.folder)
    try:
        failures = soak(cluster, options.minutes * 60)
    finally:
        for process in cluster.processes.values():
            process.kill()
            process.wait()
    if failures:
        sys.exit("\n".join(f"FAILED: {failure}" for failure in failures))
    shutil.rmtree(options.folder / "data")
    print("Nothing grew, and nothing was left.")


if __name__ == "__main__":
    main()
