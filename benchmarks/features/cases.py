"""A request for each feature. Each is drawn anew for every turn, so that no cache has its answer."""

import random
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from corpus import Corpus, Json

COUNT: Json = {"aggregate_by": {"n": ["Count"]}}
ONE_EDIT = {"max_edit_distance": [{"min_query_chars": 6, "distance": 1}]}


@dataclass
class Turn:
    """What a request is made of. Its operands come from stored rows, so every query has an answer."""

    corpus: Corpus
    rows: int
    times: int
    """1 for a request of the usual size, and 10 for ten times that."""
    draw: random.Random

    def any(self, attribute: str) -> Any:
        return self.corpus.row(self.draw.randrange(self.rows))[attribute]

    def ids(self, usual: int) -> list[int]:
        return self.draw.sample(range(self.rows), min(self.rows, usual * self.times))

    def words(self, count: int) -> list[str]:
        """Neighbours in some row, all of plain letters."""
        for _ in range(10_000):
            if found := re.search(rf"(?: [a-z]{{3,20}}){{{count}}} ", self.any("text")):
                return found[0].split()
        raise ValueError("the texts have too few plain words")

    def top(self, rank_by: Any, **more: Any) -> Json:
        return {"rank_by": rank_by, "top_k": 10 * self.times, **more}

    def ann(self, kind: str = "ANN") -> list[Any]:
        return ["vector", kind, self.corpus.vector(self.draw)]

    def bm25(self) -> list[Any]:
        return ["text", "BM25", " ".join(word for _ in range(self.times) for word in self.words(3))]

    def where(self, filter: Callable[[], list[Any]]) -> Json:
        """A vector search under that filter, or under any of ten."""
        return self.top(self.ann(), filters=["Or", [filter() for _ in range(self.times)]])

    def per_document(self, rank_by: Any) -> Json:
        return {"rank_by": rank_by, "limit": {"total": 10 * self.times, "per": {"attributes": ["document"], "limit": 1}}}

    def patches(self, **values: Any) -> Json:
        return {"patch_rows": [{"id": id, **values} for id in self.ids(100)]}

    def upserts(self) -> Json:
        return {"upsert_rows": [self.corpus.row(id) for id in self.ids(100)]}

    def documents(self) -> list[Any]:
        return ["document", "In", [id // 20 for id in self.ids(1)]]


Case = Callable[[Turn], Json]

READS: dict[str, Case] = {
    "ANN": lambda t: t.top(t.ann()),
    "ANN, whole rows": lambda t: t.top(t.ann(), include_attributes=True),
    "ANN, tenth page": lambda t: t.top(t.ann(), offset=90 * t.times),
    "ANN, one for each document": lambda t: t.per_document(t.ann()),
    "kNN": lambda t: t.top(t.ann("kNN")),
    "kNN in one court": lambda t: t.top(t.ann("kNN"), filters=["court", "Eq", t.any("court")]),
    "Eq": lambda t: t.where(lambda: ["court", "Eq", t.any("court")]),
    "range of dates": lambda t: t.where(lambda: ["filed", "Gte", t.any("filed")]),
    "access list": lambda t: t.where(lambda: ["readers", "ContainsAny", t.any("readers")]),
    "not these ids": lambda t: t.top(t.ann(), filters=["id", "NotIn", t.ids(50)]),
    "Glob, filterable": lambda t: t.where(lambda: ["path", "Glob", f"*-{t.any('document')}.pdf"]),
    "Glob on a title": lambda t: t.where(lambda: ["title", "IGlob", f"*exhibit {t.any('id')}:*"]),
    "Regex on a title": lambda t: t.where(lambda: ["title", "Regex", rf"(?i)exhibit\s+{t.any('id')}\b"]),
    "Fuzzy on a title": lambda t: t.where(lambda: ["title", "Fuzzy", f"Exibit {t.any('id')}:", ONE_EDIT]),
    "Regex on a text": lambda t: t.where(lambda: ["text", "Regex", r"\s+".join(t.words(2))]),
    "Fuzzy on a text": lambda t: t.where(lambda: ["text", "Fuzzy", "".join(t.words(2)), ONE_EDIT]),
    "all tokens": lambda t: t.where(lambda: ["text", "ContainsAllTokens", " ".join(t.words(2))]),
    "phrase": lambda t: t.where(lambda: ["text", "ContainsTokenSequence", " ".join(t.words(3))]),
    "within five words": lambda t: t.where(lambda: ["text", "ContainsNear", t.words(2), {"within": 5}]),
    "in one sentence": lambda t: t.where(lambda: ["text", "ContainsNear", t.words(2), {"same": "sentence"}]),
    "BM25": lambda t: t.top(t.bm25()),
    "BM25, filtered": lambda t: t.top(t.bm25(), filters=["court", "NotEq", "court-49"]),
    "BM25, prefix": lambda t: t.top(["text", "BM25", t.words(1)[0][:4], {"last_as_prefix": True}]),
    "BM25, highlights": lambda t: t.top(t.bm25(), compute_attributes={"why": ["Highlight", "text"]}),
    "BM25, one for each document": lambda t: t.per_document(t.bm25()),
    "BM25 and recency": lambda t: t.top(
        ["Sum", [t.bm25(), ["Decay", ["Dist", ["Attribute", "filed"], t.any("filed")], {"midpoint": "52w"}]]]
    ),
    "hybrid": lambda t: {"queries": [t.top(t.ann()), t.top(t.bm25())], "rerank_by": ["RRF"]},
    "by ids": lambda t: t.top(["id", "asc"], filters=["id", "In", t.ids(10)], include_attributes=True),
    "page of an export": lambda t: {
        "rank_by": ["id", "asc"],
        "filters": ["id", "Gte", t.any("id") // 2],
        "top_k": 100 * t.times,
        "include_attributes": True,
    },
    "newest in a court": lambda t: t.top(["filed", "desc"], filters=["court", "Eq", t.any("court")]),
    "two sort keys": lambda t: t.top([["court", "asc"], ["fee", "desc"]]),
    "count": lambda t: COUNT | {"filters": ["fee", "Lte", t.any("fee")]},
    "sum of a product": lambda t: {"aggregate_by": {"x": ["Sum", ["Mul", "fee", ["Cast", "float", "id"]]]}},
    "distinct values": lambda t: {"aggregate_by": {"x": ["CountDistinct", "path"]}},
    "percentile": lambda t: {"aggregate_by": {"x": ["ApproxPercentile", "fee", 0.9]}},
    "count by court": lambda t: COUNT | {"group_by": ["court"]},
    "fees by court": lambda t: {"aggregate_by": {it: [it, "fee"] for it in ["Sum", "Max"]}, "group_by": ["court"]},
    "count by path": lambda t: COUNT | {"group_by": ["path"], "top_k": 100 * t.times},
    "count by month": lambda t: COUNT | {"group_by": [{"month": ["DateTrunc", "month", "filed"]}]},
    "count by reader": lambda t: COUNT | {"group_by": [{"reader": ["ForEachUnique", "readers"]}]},
    "facets of a search": lambda t: COUNT | {"group_by": ["court"], "filters": ["text", "ContainsAnyToken", t.bm25()[2]]},
}

WRITES: dict[str, Case] = {
    "upsert": lambda t: t.upserts(),
    "upsert on a condition": lambda t: t.upserts() | {"upsert_condition": ["fee", "Lte", {"$ref_new": "fee"}]},
    "patch": lambda t: t.patches(fee=1.5),
    "add to an array": lambda t: t.patches(readers={"$add": ["counsel"]}),
    "patch by filter": lambda t: {"patch_by_filter": {"filters": t.documents(), "patch": {"court": "sealed"}}},
    "delete by filter": lambda t: {"delete_by_filter": t.documents()},
    "delete": lambda t: {"deletes": t.ids(10)},
}
