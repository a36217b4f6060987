"""Measures keyword search through the HTTP API of a running cluster.

    tests/clients/run target/release/freshet -- python3 benchmarks/keywords.py relevance CLAUSES QUERIES
    tests/clients/run target/release/freshet -- python3 benchmarks/keywords.py speed PASSAGES QUESTIONS
    tests/clients/run target/release/freshet -- python3 benchmarks/keywords.py compare PASSAGES QUESTIONS PASSAGES.npy QUESTIONS.npy

Each file is gzipped JSON lines with a `text`. For `relevance`, clauses also have an `id`, and queries have
`grades` by that id, as in ACORD. It prints nDCG@10 with linear gains, skipping clauses that a query has no
grade for. `speed` prints the time of one warm query at a time, as the client sees it.

`compare` needs numpy, and a vector for each line. Passages and questions have a `section`. It prints how often vector, keyword and
hybrid search put a passage of the question's section in the top 10, and the mean reciprocal rank of the first.
"""

import base64
import gzip
import http.client
import json
import math
import os
import statistics
import sys
import time
import uuid

CONNECTION = http.client.HTTPConnection(os.environ["FRESHET_URLS"].split(",")[0].removeprefix("http://"))
HEADERS = {"Authorization": f"Bearer {os.environ['TURBOPUFFER_API_KEY']}", "Content-Type": "application/json"}
BATCH_ROWS = 10_000


def send(path, body=None):
    CONNECTION.request("POST" if body else "GET", path, body and json.dumps(body), HEADERS)
    response = CONNECTION.getresponse()
    reply = json.load(response)
    if response.status == 429:
        time.sleep(float(response.headers["Retry-After"]))
        return send(path, body)
    assert response.status == 200, reply
    return reply


def load(documents, options, more=lambda number: {}):
    """Gives the path of a new namespace, once all of it is indexed."""
    path = f"/v2/namespaces/keywords-{uuid.uuid4().hex}"
    rows = [{"id": row.get("id", number), "text": row["text"]} | more(number) for number, row in enumerate(documents)]
    schema = {"text": {"type": "string", "full_text_search": options}}
    for start in range(0, len(rows), BATCH_ROWS):
        send(path, {"upsert_rows": rows[start : start + BATCH_ROWS], "schema": schema, "distance_metric": "cosine_distance"})
    while send(f"{path}/metadata")["index"]["status"] != "up-to-date":
        time.sleep(0.1)
    return path


def gain(grades):
    return sum(grade / math.log2(rank + 2) for rank, grade in enumerate(grades[:10]))


def relevance(clauses, queries):
    for options in (True, {"stemming": True}):
        path, scores = load(clauses, options), []
        for query in queries:
            grades = query["grades"]
            body = {"rank_by": ["text", "BM25", query["text"]], "filters": ["id", "In", list(grades)], "top_k": 10}
            found = [grades[row["id"]] for row in send(f"{path}/query", body)["rows"]]
            scores.append(gain(found) / gain(sorted(grades.values(), reverse=True)))
        print(f"{options}: nDCG@10 {statistics.mean(scores):.3f}")


def speed(passages, questions):
    path = load(passages, True)
    kinds = {
        "the first ten ids": lambda text: {},
        "BM25": lambda text: {"rank_by": ["text", "BM25", text]},
        "phrase": lambda text: {"filters": ["text", "ContainsTokenSequence", " ".join(text.split()[:3])]},
    }
    for name, body in 3 * list(kinds.items()):
        times = []
        for question in questions:
            start = time.perf_counter()
            send(f"{path}/query", body(question["text"]) | {"top_k": 10})
            times.append(1000 * (time.perf_counter() - start))
        cuts = statistics.quantiles(times, n=100)
        print(f"{name}: p50 {cuts[49]:.2f} ms, p99 {cuts[98]:.2f} ms")


def compare(passages, questions, passage_vectors, question_vectors):
    encode = lambda vector: base64.b64encode(vector.astype("<f4").tobytes()).decode()
    path = load(passages, {"stemming": True}, lambda number: {"vector": encode(passage_vectors[number])})
    reciprocals = {"vector": [], "keywords": [], "hybrid": []}
    for question, vector in zip(questions, question_vectors):
        if question.get("section") is None:
            continue
        near, worded = {"rank_by": ["vector", "ANN", encode(vector)]}, {"rank_by": ["text", "BM25", question["text"]]}
        fused = {"queries": [near | {"top_k": 50}, worded | {"top_k": 50}], "rerank_by": ["RRF"], "limit": 10}
        for name, body in zip(reciprocals, [near | {"top_k": 10}, worded | {"top_k": 10}, fused]):
            reply = send(f"{path}/query", body)
            sections = [passages[row["id"]]["section"] for row in reply.get("results", [reply])[0]["rows"]]
            reciprocals[name].append(1 / (1 + sections.index(question["section"])) if question["section"] in sections else 0)
    for name, each in reciprocals.items():
        print(f"{name}: in the top 10 for {statistics.mean(map(bool, each)):.1%} of {len(each)}, mean reciprocal rank {statistics.mean(each):.3f}")


def read(name):
    if name.endswith(".npy"):
        import numpy

        return numpy.load(name)
    return [json.loads(line) for line in gzip.open(name)]


if __name__ == "__main__":
    {"relevance": relevance, "speed": speed, "compare": compare}[sys.argv[1]](*map(read, sys.argv[2:]))
