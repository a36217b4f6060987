#!/usr/bin/env python3
"""Shows where the time of a run went, on one Linux machine or on many.

    benchmarks/time_spent.py watch > MACHINE.jsonl &      # on each machine, during the run
    benchmarks/time_spent.py machines --seconds 30 --until UNIX_TIME *.jsonl
    benchmarks/time_spent.py queries --seconds 30 AUDIT_LOG...

`queries` reads the logs of nodes that ran with `--audit reads`, which may be gzipped. It takes the seconds
before the last query, and prints the time to give to `--until`.
"""

import argparse
import gzip
import json
import os
import re
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import Any

TICKS = os.sysconf("SC_CLK_TCK")
CPU_STATES = {
    "user": [0, 1], "kernel": [2], "packets": [5, 6], "stolen": [7], "idle, on disk": [4], "idle": [3]
}
STAGES = ["queue_ms", "cpu_ms", "disk_ms", "bucket_ms", "freshness_wait_ms"]
WHOLE_DRIVE = re.compile(r"[sv]d[a-z]+|nvme\d+n\d+")
SECTOR_BYTES = 512
# The last queries of a run are stragglers, beside no load.
MARGIN_SECONDS = 1

Counters = dict[str, float]


def machine_counters() -> Counters:
    ticks = [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]
    counters = {state: sum(ticks[it] for it in fields) / TICKS for state, fields in CPU_STATES.items()}
    drives = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    drives = [it for it in drives if WHOLE_DRIVE.fullmatch(it[2])]
    counters["drive reads"] = sum(int(it[3]) for it in drives)
    counters["drive MB read"] = sum(int(it[5]) for it in drives) * SECTOR_BYTES / 1e6
    counters["drive reads in flight"] = sum(int(it[6]) for it in drives) / 1e3
    counters["drive MB written"] = sum(int(it[9]) for it in drives) * SECTOR_BYTES / 1e6
    links = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    counters["MB sent on the busiest link"] = max((int(it[9]) for it in links if it[0] != "lo"), default=0) / 1e6
    return counters


def thread_counters() -> Iterator[tuple[str, str, list[float]]]:
    """Each thread's id, its kind, and its seconds in user code, in the kernel and waiting for a core."""
    for process in Path("/proc").glob("[0-9]*"):
        try:
            program, role, *rest = (process / "cmdline").read_text().split("\0") + [""]
            if not Path(program).name.startswith("freshet"):
                continue
            role = "gateway" if "--spread-over" in rest else role
            for thread in (process / "task").iterdir():
                name, _, fields = (thread / "stat").read_text().partition("(")[2].rpartition(")")
                user, kernel = (int(it) / TICKS for it in fields.split()[11:13])
                waited = int((thread / "schedstat").read_text().split()[1]) / 1e9
                kind = f"{role}: {name.rstrip('-0123456789')}" if role == "node" else role
                yield thread.name, kind, [user, kernel, waited]
        except OSError:
            continue  # It has ended since it was listed.


def watch() -> None:
    seen: dict[str, tuple[str, list[float]]] = {}
    while True:
        seen.update((thread, (kind, seconds)) for thread, kind, seconds in thread_counters())
        kinds: dict[str, list[float]] = defaultdict(lambda: [0.0] * 3)
        for kind, seconds in seen.values():
            kinds[kind] = [round(sum(pair), 3) for pair in zip(kinds[kind], seconds, strict=True)]
        print(json.dumps({"time": time.time(), "machine": machine_counters(), "threads": kinds}), flush=True)
        time.sleep(1)


def print_table(header: list[str], rows: list[list[Any]]) -> None:
    for row in [header, ["---"] + ["--:"] * (len(header) - 1), *rows]:
        cells = [f"{it:,.{0 if abs(it) >= 100 else 2}f}" if isinstance(it, float) else str(it) for it in row]
        print("| " + " | ".join(cells) + " |")
    print()


def quantile(ordered: list[float], share: float) -> float:
    return ordered[min(int(len(ordered) * share), len(ordered) - 1)]


def report_machines(paths: list[Path], start: float, end: float) -> None:
    rates: dict[str, list[float]] = defaultdict(list)
    threads: dict[str, list[float]] = defaultdict(lambda: [0.0] * 3)
    for path in paths:
        samples = [it for it in map(json.loads, path.read_text().splitlines()) if start <= it["time"] <= end]
        if len(samples) < 2:
            raise SystemExit(f"{path} has fewer than two samples in that time")
        first, last = samples[0], samples[-1]
        seconds = last["time"] - first["time"]
        for name, value in last["machine"].items():
            rates[name].append((value - first["machine"][name]) / seconds)
        for kind, now in last["threads"].items():
            for index, then in enumerate(first["threads"].get(kind, [0.0] * 3)):
                threads[kind][index] += (now[index] - then) / seconds
    print_table(
        ["Cores, or a second", "All machines", "Median", "90th percentile", "Most"],
        [[name, sum(it), *(quantile(sorted(it), share) for share in [0.5, 0.9, 1])] for name, it in rates.items()],
    )
    busy = [[kind, *cores] for kind, cores in sorted(threads.items()) if sum(cores) >= 0.01]
    print_table(["Threads", "Cores: user", "Kernel", "Waiting for a core"], busy)


@dataclass
class Query:
    time: float
    namespace: str
    total_ms: float
    stages_ms: list[float]


def read_queries(path: Path) -> Iterator[Query]:
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as log:
        for record in (json.loads(line) for line in log if '"cpu_ms"' in line and line.endswith("\n")):
            ended = datetime.fromisoformat(record["time"]).timestamp()
            yield Query(ended, record["namespace"], record["total_ms"], [record[it] for it in STAGES])


def report_queries(paths: list[Path], seconds: float) -> None:
    queries = [query for path in paths for query in read_queries(path)]
    if not queries:
        raise SystemExit("those logs have no answered query: run the nodes with --audit reads")
    end = max(it.time for it in queries) - MARGIN_SECONDS
    queries = sorted((it for it in queries if end - seconds <= it.time <= end), key=lambda it: it.total_ms)
    count = len(queries)
    slowest = queries[count * 99 // 100 :]
    groups = {"All": queries, "Typical": queries[count * 45 // 100 : count * 55 // 100 + 1], "Slowest 1%": slowest}
    rows: list[list[Any]] = []
    for name, group in groups.items():
        total = fmean(it.total_ms for it in group)
        stages = [fmean(stage) for stage in zip(*(it.stages_ms for it in group), strict=True)]
        rows.append([name, total, *stages, total - sum(stages)])
    print(f"{count} queries, until {end:.0f}\n")
    print_table(["Mean ms", "In the cluster", *(it.removesuffix("_ms") for it in STAGES), "The rest"], rows)
    shares = Counter(it.namespace for it in queries)
    print_table(
        ["Namespace", "% of the slowest", "% of all"],
        [
            [name, 100 * slow / len(slowest), 100 * shares[name] / count]
            for name, slow in Counter(it.namespace for it in slowest).most_common(3)
        ],
    )
    worst = Counter(int(it.time * 10) for it in slowest).most_common(max(1, int(seconds) // 2))
    print(f"The worst 5% of the time had {100 * sum(it for _, it in worst) / len(slowest):.0f}% of the slowest.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("watch")
    machines, queries = commands.add_parser("machines"), commands.add_parser("queries")
    machines.add_argument("--until", type=float, required=True)
    for command in [machines, queries]:
        command.add_argument("--seconds", type=float, required=True)
        command.add_argument("files", type=Path, nargs="+")
    arguments = parser.parse_args()
    if arguments.command == "watch":
        watch()
    elif arguments.command == "machines":
        report_machines(arguments.files, arguments.until - arguments.seconds, arguments.until)
    else:
        report_queries(arguments.files, arguments.seconds)


if __name__ == "__main__":
    main()
