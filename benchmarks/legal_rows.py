#!/usr/bin/env python3
"""Embeds public legal text with a static model, and writes four kinds of query for it.

    pip install numpy model2vec
    git clone --depth 1 https://github.com/brianwc/bulk_scotus
    benchmarks/legal_rows.py bulk_scotus FOLDER

The rows are runs of 32 words from opinions of the US Supreme Court. Their order is that of the opinions,
which are shuffled. FOLDER gets `rows.npy`, and `passages.npy`, `questions.npy`, `names.npy` and `rare-words.npy`.
The last two are the hard ones: the rows that share a name or a word lie in unrelated clusters.
"""

import argparse
import collections
import html
import importlib
import json
import pathlib
import random
import re
from collections.abc import Iterator
from typing import Any

import numpy as np

MODEL = "minishlab/potion-retrieval-32M"
ROW_WORDS = 32
QUERIES_OF_EACH_KIND = 200
BATCH_ROWS = 1 << 15
# A rare word is capitalised, and is in so many of the first rows.
COUNTED_ROWS = 1 << 18
RARE_COUNTS = range(3, 11)


def opinions(clone: pathlib.Path) -> Iterator[tuple[str, list[str]]]:
    """The name of each case, and the words of its opinion."""
    paths = sorted(clone.rglob("*.json"))
    random.shuffle(paths)
    for path in paths:
        opinion = json.loads(path.read_bytes())
        text = opinion.get("html_lawbox") or opinion.get("html") or opinion.get("plain_text") or ""
        name = (opinion.get("citation") or {}).get("case_name") or ""
        yield name, html.unescape(re.sub(r"<[^>]+>", " ", text)).split()


def texts(clone: pathlib.Path, count: int) -> tuple[list[str], dict[str, list[str]]]:
    """Up to `count` distinct rows, and the queries of each kind. No passage is also a row."""
    runs: dict[str, None] = {}
    names = []
    for name, words in opinions(clone):
        starts = range(0, len(words) - ROW_WORDS + 1, ROW_WORDS)
        runs.update(dict.fromkeys(" ".join(words[start : start + ROW_WORDS]) for start in starts))
        if name and starts:
            names.append(name)
        if len(runs) >= count + QUERIES_OF_EACH_KIND:
            break
    passages = random.sample(list(runs), QUERIES_OF_EACH_KIND)
    for passage in passages:
        del runs[passage]
    rows = list(runs)[:count]

    counts = collections.Counter(re.findall(r"\b[A-Z][a-z]{5,}\b", " ".join(rows[:COUNTED_ROWS])))
    # An opinion states the question before the court in this form.
    questions = re.findall(r"\b[Ww]hether (?:\w+ ){5,12}\w+", "\n".join(rows))
    kinds = {
        "passages": passages,
        "questions": questions,
        "names": names,
        "rare-words": [word for word, times in counts.items() if times in RARE_COUNTS],
    }
    return rows, {kind: random.sample(found, min(len(found), QUERIES_OF_EACH_KIND)) for kind, found in kinds.items()}


def embed(model: Any, rows: list[str], path: pathlib.Path) -> None:
    vectors = np.lib.format.open_memmap(path, "w+", np.float16, (len(rows), model.dim))
    for start in range(0, len(rows), BATCH_ROWS):
        vectors[start : start + BATCH_ROWS] = model.encode(rows[start : start + BATCH_ROWS], normalize=True)
    print(f"{path}: {len(rows)} x {model.dim}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("clone", type=pathlib.Path)
    parser.add_argument("folder", type=pathlib.Path)
    parser.add_argument("--rows", type=int, default=1_000_000, help="at most; each takes 1 KB")
    parser.add_argument("--model", default=MODEL, help="its name, or its folder")
    options = parser.parse_args()
    random.seed(1)
    # It has no annotations.
    model = importlib.import_module("model2vec").StaticModel.from_pretrained(options.model)
    rows, queries = texts(options.clone, options.rows)
    options.folder.mkdir(parents=True, exist_ok=True)
    for name, strings in {"rows": rows, **queries}.items():
        embed(model, strings, options.folder / f"{name}.npy")


if __name__ == "__main__":
    main()
