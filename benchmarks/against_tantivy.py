"""Times top-10 keyword search against tantivy's, on the same paragraphs with a tenth of them deleted.

    python3 benchmarks/against_tantivy.py FOLDER [SEED]

FOLDER holds Markdown files, such as the United States Code in `timlabs/uscode`. Each line is a row, and headings
make queries. Both engines run as libraries, on one thread and one segment in memory, and take turns three times.
In each turn the queries run three times over. The first pass is shown apart, since Freshet counts a term's live rows
when it first meets the term. Only Freshet's times include parsing JSON and reading the ten ids.
"""

import json
import random
import re
import statistics
import subprocess
import sys
from pathlib import Path

QUERIES = 1000
TURNS = 3
HERE = Path(__file__).parent
PROGRAMS = {
    "tantivy": ["--manifest-path", HERE / "tantivy/Cargo.toml"],
    "Freshet": ["--manifest-path", HERE.parent / "Cargo.toml", "-p", "freshet-search", "--example", "keywords"],
}


def read(folder, seed):
    texts, headings = [], []
    for path in sorted(Path(folder).rglob("*.md")):
        for line in path.read_text().splitlines():
            words = re.sub(r"^[#*\s]*(§\S+)?\s*", "", line)
            if line.startswith("#") and "§" in line:
                headings.append(words)
            elif len(words) > 20:
                texts.append(words)
    draw = random.Random(seed)
    long = [text.split() for text in draw.sample(texts, 20 * QUERIES) if len(text.split()) >= 25]

    def runs(lengths):
        chosen = [(words, draw.choice(lengths)) for words in draw.sample(long, QUERIES)]
        return [" ".join(words[draw.randrange(max(1, len(words) - length)) :][:length]) for words, length in chosen]

    queries = {"short": runs([1, 2, 3]), "heading": draw.sample(headings, QUERIES), "long": runs(range(25, 61)), "phrase": runs([3])}
    print(f"{len(texts)} rows, {sum(len(text.encode()) for text in texts) / 1e6:.0f} MB of text")
    return texts, queries


def cuts(times):
    return f"{statistics.median(times):6.3f} /{sorted(times)[len(times) * 99 // 100]:7.2f}"


def show(name, report):
    print(f"{name}: an index of {report.pop('bytes') / 1e6:.1f} MB. Median / p99 in ms, of the first pass and of each query's best")
    for kind, passes in report.items():
        print(f"{kind:>14}: {cuts(passes[0])}   {cuts([min(times) for times in zip(*passes)])}", flush=True)


def main(folder, seed="1"):
    texts, queries = read(folder, int(seed))
    filtered = {f"{kind}, {percent}%": queries[kind] for kind in ["short", "heading", "long"] for percent in [10, 1]}
    for name, arguments in TURNS * list(PROGRAMS.items()):
        given = json.dumps({"texts": texts, "queries": queries | filtered if name == "Freshet" else queries})
        command = ["cargo", "run", "--quiet", "--release", *arguments]
        show(name, json.loads(subprocess.run(command, input=given, text=True, stdout=subprocess.PIPE, check=True).stdout))


if __name__ == "__main__":
    main(*sys.argv[1:])
