"""Chunks of legal documents, 20 to each. A row depends only on the seed and its id."""

import base64
import gzip
import itertools
import json
import random
import string
import struct
import time
from pathlib import Path
from typing import Any

Json = dict[str, Any]
DIMENSIONS = 128
PATTERNS = {"glob": True, "regex": True, "fuzzy": True}
SCHEMA: Json = {
    "filed": "datetime",
    "path": {"type": "string", "filterable": True, **PATTERNS},
    "title": {"type": "string", **PATTERNS},
    "text": {"type": "string", "full_text_search": {"tokenizer": "legal", "stemming": True}, **PATTERNS},
}


class Corpus:
    def __init__(self, seed: int, texts: Path | None) -> None:
        self.seed, draw = seed, random.Random(seed)
        self.topics = [[draw.gauss(0, 1) for _ in range(DIMENSIONS)] for _ in range(500)]
        self.noise = [draw.gauss(0, 0.7) for _ in range(1_000_000)]
        if texts:
            with gzip.open(texts, "rt") as lines:
                self.words = [word for line in lines for word in json.loads(line)["text"].split()]
        else:
            words = ["".join(draw.choices(string.ascii_lowercase, k=draw.randint(3, 10))) for _ in range(50_000)]
            zipf = list(itertools.accumulate(1 / rank for rank in range(1, len(words) + 1)))
            self.words = draw.choices(words, cum_weights=zipf, k=3_000_000)

    def vector(self, draw: random.Random) -> list[float]:
        start = draw.randrange(len(self.noise) - DIMENSIONS)
        return [a + b for a, b in zip(draw.choice(self.topics), self.noise[start : start + DIMENSIONS], strict=True)]

    def row(self, id: int) -> Json:
        draw = random.Random(self.seed << 40 | id)
        start = draw.randrange(len(self.words) - 100)
        return {
            "id": id,
            "vector": base64.b64encode(struct.pack(f"<{DIMENSIONS}f", *self.vector(draw))).decode(),
            "document": id // 20,
            "court": f"court-{int(50 ** draw.random())}",
            "path": f"clients/{id // 2000}/lease-{id // 20}.pdf",
            "title": f"Exhibit {id}: {' '.join(self.words[start : start + 4])}",
            "readers": [f"user-{draw.randrange(1000)}" for _ in range(draw.randint(1, 5))],
            "fee": draw.random() * 1000,
            "filed": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(draw.randrange(10**9))),
            "text": " ".join(self.words[start : start + draw.randint(30, 90)]),
        }

    def save(self, path: Path, rows: int, matters: int | None = None) -> None:
        """As NDJSON. With `matters`, each row names one of them, in no order."""
        draw = random.Random(self.seed)
        with path.open("w") as file:
            for id in range(rows):
                print(json.dumps(self.row(id) | ({"matter": draw.randrange(matters)} if matters else {})), file=file)
