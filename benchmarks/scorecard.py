#!/usr/bin/env python3
"""Keeps the scorecard's runs in scorecard.json, and writes the journal's table from them.

    scorecard.py new "MACHINE" < OUTPUT    replaces the runs with those in OUTPUT
    scorecard.py add < OUTPUT              adds them
    scorecard.py tables                    only rewrites the tables

OUTPUT is what `freshet bench scorecard --commit COMMIT` printed, for any number of runs. Each run's
last line is kept and the rest ignored. A table has a column for each commit, and each cell gives the
range over all of that commit's runs.
"""

import json
import math
import re
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]
RECORD = ROOT / "benchmarks/scorecard.json"
TABLE = re.compile(r"(?<=<!-- scorecard -->\n).*?(?=<!-- end of scorecard -->)", re.S)

# Each row is a label and the template of its cells, in which {part.figure} stands for a range.
ROWS = [
    ("Data in memory, 20,000 filtered queries and 4,000 write batches a second on four nodes: query p50; p99; p99.9",
     "{headline.p50_ms}; **{headline.p99_ms}**; {headline.p999_ms} ms"),
    ("p99 of those writes, durable in the bucket", "{headline.write_p99_ms} ms"),
    ("Recall under the worst of 17 kinds of filter", "{headline.recall}"),
    ("Cores of the nodes; of the indexers", "{headline.cores}; {headline.indexer_cores}"),
    ("Highest rate of that mix with p99 under 20 ms, on four nodes of three cores", "{capacity.queries_s} queries a second"),
    ("All nodes restart on their disks: time until they are ready", "{restart.start_s} s"),
    ("They then get the first row's load at once: time until p99 stays under 50 ms; queries refused; failed",
     "{restart.steady_s} s; {restart.refused}; {restart.failed}"),
    ("The same with emptied disks", "{emptied.steady_s} s; {emptied.refused}; {emptied.failed}"),
    ("A rolling restart: p99 of the worst second; queries refused; failed",
     "{rolling.worst_ms} ms; {rolling.refused}; {rolling.failed}"),
    ("In that rolling restart: queries that the generator never sent; p99 of its own lateness",
     "{rolling.not_sent}; {rolling.late_p99_ms} ms"),
    ("768-d rows with text on one node's disk, and a cache of a tenth of them: half the rate that the drive allows; p99 at that rate",
     "{on-disk.queries_s} a second; {on-disk.p99_ms} ms"),
    ("CPU and bytes read for each such query; the process's peak memory, for 4 GB of data",
     "{on-disk.cpu_ms} ms; {on-disk.read_kb} KB; {on-disk.peak_mib} MiB"),
    ("Requests missed under the first row's load", "{headline.missed}"),
    ("The five seconds before it, just after loading: p99 of the worst second; queries missed",
     "{headline.cold_worst_ms} ms; {headline.cold_missed}"),
    ("A restart on disks too small for the data: time until steady; queries refused; failed",
     "{small-disk.steady_s} s; {small-disk.refused}; {small-disk.failed}"),
    ("p99 of the worst second after a restart: on their disks; on small disks; on emptied ones",
     "{restart.worst_ms}; {small-disk.worst_ms}; {emptied.worst_ms} ms"),
    ("Writes missed in those three, and in the rolling restart",
     "{restart.writes_missed}; {small-disk.writes_missed}; {emptied.writes_missed}; {rolling.writes_missed}"),
    ("Queries that the generator never sent in those four",
     "{restart.not_sent}; {small-disk.not_sent}; {emptied.not_sent}; {rolling.not_sent}"),
    ("Namespaces of ten rows: CPU for each query; p99", "{tiny.cpu_us} µs; {tiny.p99_ms} ms"),
    ("Lowest recall with rows on disk", "{on-disk.recall}"),
    ("Rows on disk for five minutes, with bursts of 10,000 rows a second: p99; that of the worst second; CPU for each query",
     "{bursts.p99_ms} ms; {bursts.worst_ms} ms; {bursts.cpu_ms} ms"),
]
PAGES = {"journal/scorecard.md": ROWS}


def cell(template, runs):
    """None if none of the runs has these figures."""

    def values(figure):
        part, name = figure.split(".")
        found = [run[part][name] for run in runs if name in run.get(part, {})]
        # A missing time is endless, but a missing rate means that none was reached.
        missing = 0 if name == "queries_s" else math.inf
        return [missing if value is None else value for value in found]

    def as_range(match):
        low, high = (f"{it:,}".replace("inf", "∞") for it in (min(values(match[1])), max(values(match[1]))))
        return low if low == high else f"{low}-{high}"

    figure = re.compile(r"\{(.*?)\}")
    return figure.sub(as_range, template) if all(map(values, figure.findall(template))) else None


def table(record, rows):
    by_commit = {}
    for run in record["runs"]:
        by_commit.setdefault(run["commit"], []).append(run)
    lines = [[""] + [f"`{commit}`" for commit in by_commit], ["---"] * (len(by_commit) + 1)]
    for label, template in rows:
        cells = [cell(template, runs) for runs in by_commit.values()]
        if any(cells):
            lines.append([label] + [text or "not run" for text in cells])
    counts = " and ".join(str(sum("headline" in run for run in runs)) for runs in by_commit.values())
    wrong = sum(run["wrong"] for run in record["runs"])
    note = (
        f"The builds ran alternately on {record['machine']}. Runs: {counts}. Wrong answers: {wrong}. "
        "A request that is refused or fails counts as infinitely slow."
    )
    return "".join(f"| {' | '.join(line)} |\n" for line in lines) + f"\n{note}\n"


def updated(page, record):
    """The text that `page` should have."""
    text, count = TABLE.subn(lambda _: table(record, PAGES[page]), (ROOT / page).read_text())
    assert count == 1, f"{page} should have one place for the scorecard"
    return text


def read_runs(output):
    runs = [json.loads(line) for line in output if line.lstrip().startswith("{")]
    if not runs or any(run.get("altered") or run["commit"] == "unknown" for run in runs):
        sys.exit("expected the output of runs with --commit, and without --scale or --seconds")
    return runs


def main():
    match sys.argv[1:]:
        case ["new", machine]:
            record = {"machine": machine, "runs": read_runs(sys.stdin)}
        case ["add"]:
            record = json.loads(RECORD.read_text())
            record["runs"] += read_runs(sys.stdin)
        case ["tables"]:
            record = json.loads(RECORD.read_text())
        case _:
            sys.exit(__doc__)
    runs = ",\n".join(f"  {json.dumps(run)}" for run in record["runs"])
    RECORD.write_text(f'{{"machine": {json.dumps(record["machine"])}, "runs": [\n{runs}\n]}}\n')
    for page in PAGES:
        (ROOT / page).write_text(updated(page, record))


if __name__ == "__main__":
    main()
