#!/usr/bin/env python3
"""Runs one benchmark, and prints a line for each of its runs, so that many can be compared.

    benchmarks/one_line.py LABEL target/release/freshet headline --seconds 15 --binary OLD_FRESHET

Latencies are p50/p99 in milliseconds. `stolen` is the cores that the host of a virtual machine
withheld under load. Figures whose names match the regular expression in FIGURES are added.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

MISSES = ["refused", "unavailable", "failed", "timed_out", "not_sent"]
USUAL_FIGURES = {"node cores": "nodes", "indexer cores": "indexers"}
PROGRESS_UNDER_LOAD = re.compile(r" at -?\d+ s: ")


def short(value: float | None) -> str:
    if value is None:
        return "miss"
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def describe_figures(figures: list[tuple[str, float]]) -> list[str]:
    wanted = os.environ.get("FIGURES")
    return [
        f"{USUAL_FIGURES.get(name, name)} {short(value)}"
        for name, value in figures
        if name in USUAL_FIGURES or (wanted and re.search(wanted, name))
    ]


def describe_series(series: dict[str, Any]) -> str:
    total, quantiles = series["total"], series["quantiles_ms"]
    misses = ", ".join(f"{total[kind]} {kind}" for kind in MISSES if total[kind])
    latencies = f"{series['name']} {short(quantiles['p50'])}/{short(quantiles['p99'])}"
    return f"{latencies} ({misses} of {total['offered']})" if misses else latencies


def describe_run(run: dict[str, Any]) -> list[str]:
    parts = [
        describe_series(series)
        for series in run["series"]
        if not series["name"].startswith(("other", "freshness"))
    ]
    recalls = [kind[side] for kind in run["classes"] for side in ["hot_recall", "other_recall"]]
    if means := [recall["mean"] for recall in recalls if recall["samples"]]:
        parts.append(f"recall {short(min(means))}")
    parts.append(f"wrong {run['wrong_answers'] or 0}")
    return parts + describe_figures(run["figures"])


def main() -> int:
    if len(sys.argv) < 4:
        raise SystemExit(__doc__)
    label, program, *arguments = sys.argv[1:]
    began, readings, last_line = time.monotonic(), [], ""
    with tempfile.TemporaryDirectory() as folder:
        command = [program, "bench", *arguments, "--out", folder]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as bench:
            for line in bench.stderr or []:
                last_line = line.strip() or last_line
                if PROGRESS_UNDER_LOAD.search(line):
                    readings.append((time.monotonic(), stolen_seconds()))
        path = Path(folder, "report.json")
        report = json.loads(path.read_text()) if path.exists() else {"runs": [], "figures": []}

    overall = describe_figures(report["figures"])
    if len(readings) > 1:
        (start, before), (end, after) = readings[0], readings[-1]
        overall.append(f"stolen {(after - before) / (end - start):.2f}")
    overall.append(f"{time.monotonic() - began:.0f} s")
    if bench.returncode:
        overall.append(f"FAILED: {last_line[:200]}")
    runs = "\n  ".join(", ".join(describe_run(run)) for run in report["runs"])
    print(f"{label}: {runs}; {', '.join(overall)}")
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
