"""Times top-10 keyword search against tantivy's, on the same paragraphs with a tenth of them deleted.

    python3 benchmarks/against_tantivy.py tantivy FOLDER
    tests/clients/run target/release/freshet --nodes 1 -- python3 benchmarks/against_tantivy.py freshet FOLDER

FOLDER holds Markdown files, such as the United States Code in `timlabs/uscode`. Each line is a row, and headings
make queries. Freshet's rows also have a random vector, which scatters them as clustering does. One query runs
at a time, and its time is the least of three. Freshet's include HTTP and this client: see the line `nothing`.
"""

import base64
import json
import random
import re
import statistics
import struct
import subprocess
import sys
import time
from pathlib import Path

QUERIES = 300
DIMENSIONS = 16
BATCH_ROWS = 10_000


def read(folder):
    texts, headings = [], []
    for path in sorted(Path(folder).rglob("*.md")):
        for line in path.read_text().splitlines():
            words = re.sub(r"^[#*\s]*(§\S+)?\s*", "", line)
            if line.startswith("#") and "§" in line:
                headings.append(words)
            elif len(words) > 20:
                texts.append(words)
    draw = random.Random(1)
    long = [text.split() for text in draw.sample(texts, 20 * QUERIES) if len(text.split()) >= 25]

    def runs(lengths):
        chosen = [(words, draw.choice(lengths)) for words in draw.sample(long, QUERIES)]
        return [" ".join(words[draw.randrange(max(1, len(words) - length)) :][:length]) for words, length in chosen]

    queries = {"short": runs([1, 2, 3]), "heading": draw.sample(headings, QUERIES), "long": runs(range(25, 61)), "phrase": runs([3])}
    print(f"{len(texts)} rows, {sum(len(text.encode()) for text in texts) / 1e6:.0f} MB of text")
    return texts, queries


def show(name, times):
    print(f"{name:>16}: p50 {statistics.median(times):.2f} ms, p99 {sorted(times)[len(times) * 99 // 100]:.2f} ms", flush=True)


def tantivy(texts, queries):
    command = ["cargo", "run", "--quiet", "--release", "--manifest-path", Path(__file__).parent / "tantivy/Cargo.toml"]
    done = subprocess.run(command, input=json.dumps({"texts": texts, "queries": queries}), text=True, stdout=subprocess.PIPE, check=True)
    report = json.loads(done.stdout)
    print(f"index: {report['bytes'] / 1e6:.0f} MB")
    for kind in queries:
        show(kind, report[kind])


def freshet(texts, queries):
    from keywords import send

    path, draw = "/v2/namespaces/paragraphs", random.Random(2)

    def settle(path):
        while send(f"{path}/metadata")["index"]["status"] != "up-to-date":
            time.sleep(0.2)
        # Merges go on after everything is indexed.
        time.sleep(15)

    def measure(name, bodies, repeats=3):
        def once(body):
            start = time.perf_counter()
            send(f"{path}/query", body | {"top_k": 10})
            return 1000 * (time.perf_counter() - start)

        passes = [[once(body) for body in bodies] for _ in range(repeats)]
        show(name, [min(times) for times in zip(*passes)])

    vector = lambda: base64.b64encode(struct.pack(f"<{DIMENSIONS}f", *(draw.random() for _ in range(DIMENSIONS)))).decode()
    # The text index's size is what it adds to that of the same rows without one.
    for name, is_searched in [(f"{path}-plain", False), (path, True)]:
        schema = {"text": {"type": "string", "filterable": False, "full_text_search": is_searched}}
        for start in range(0, len(texts), BATCH_ROWS):
            batch = enumerate(texts[start : start + BATCH_ROWS], start)
            rows = [{"id": id, "text": text, "n": draw.randrange(100), "vector": vector()} for id, text in batch]
            send(name, {"upsert_rows": rows, "schema": schema, "distance_metric": "euclidean_squared"})
    settle(path)
    sizes = {each["name"]: each["cache"]["index_bytes"] for each in send("/admin/status")["namespaces"]}
    print(f"index: {(sizes['paragraphs'] - sizes['paragraphs-plain']) / 1e6:.0f} MB")
    send(path, {"deletes": list(range(0, len(texts), 10))})
    settle(path)

    ranked = lambda kind, **rest: [{"rank_by": ["text", "BM25", text]} | rest for text in queries[kind]]
    measure("nothing", [{"filters": ["Or", []]}] * QUERIES)
    for kind in ["short", "heading", "long"]:
        measure(kind, ranked(kind))
    measure("phrase", [body | {"filters": ["text", "ContainsTokenSequence", body["rank_by"][2]]} for body in ranked("phrase")])
    for percent in [10, 1]:
        measure(f"heading, {percent}%", ranked("heading", filters=["n", "Lt", percent]))
    common = "the of and to or in a any".split()
    for name, words in [("near, 8 distinct", common), ("near, 2 equal", ["the"] * 2), ("near, 8 equal", ["the"] * 8)]:
        measure(name, [{"filters": ["text", "ContainsNear", words, {"within": 5}]}], repeats=1)


if __name__ == "__main__":
    {"tantivy": tantivy, "freshet": freshet}[sys.argv[1]](*read(sys.argv[2]))
