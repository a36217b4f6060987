#!/usr/bin/env python3
"""Search alone, in memory, against an earlier build: CPU time and recall.

    cargo build --release -p freshet-bench --example search     # in each checkout
    benchmarks/against_commit.py OLD_SEARCH NEW_SEARCH --segments 1000000 --dimensions 768 --samples 300

The options are those of `search`. Both builds load the same rows and get the same top-10 queries,
with no filter and with filters that match 10% and 1%. They take turns,
so that whatever else the machine is doing slows both alike.
"""

import json
import pathlib
import statistics
import subprocess
import sys
import tempfile

CLASSES = ["none", "equal-10%", "contains-1%"]
TURNS = 9


class Search:
    """The `search` example, which answers a class of queries on demand."""

    def __init__(self, program, options, folder):
        command = [program, *options, "--peer", folder]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def turn(self, request):
        print(request, file=self.process.stdin, flush=True)
        for line in self.process.stdout:
            if line.startswith("{"):
                return json.loads(line)
            if line.startswith("segment"):
                print(f"{self.process.args[0]}: {line}", end="", flush=True)
        raise SystemExit("the search example has ended")


def recall(turn, exact):
    pairs = list(zip(turn["answers"], exact["answers"], strict=True))
    return sum(len(set(found) & set(true)) / len(true) for found, true in pairs) / len(pairs)


def compare(old, new, name):
    exact, before = new.turn(f"{name} exact"), old.turn(name)
    assert before["queries"] == exact["queries"], "the builds draw different queries"
    after = new.turn(name)
    turns = [(old.turn(name), new.turn(name)) for _ in range(TURNS)]
    ratios = [ours["seconds"] / theirs["seconds"] for theirs, ours in turns]
    micros = [
        1e6 * statistics.median(turn["seconds"] for turn in side) / len(exact["answers"])
        for side in zip(*turns)
    ]
    print(
        f"{name:12} old {recall(before, exact):.3f} in {micros[0]:5.0f} us,"
        f" new {recall(after, exact):.3f} in {micros[1]:5.0f} us:"
        f" {statistics.median(ratios):.2f} ({min(ratios):.2f}-{max(ratios):.2f})",
        flush=True,
    )


def main():
    if len(sys.argv) < 3:
        raise SystemExit(__doc__)
    with tempfile.TemporaryDirectory() as folder:
        # Neither needs the rows to be exported, which this file says has been done.
        pathlib.Path(folder, "attributes.jsonl").touch()
        old, new = (Search(program, sys.argv[3:], folder) for program in sys.argv[1:3])
        for name in CLASSES:
            compare(old, new, name)


if __name__ == "__main__":
    main()
