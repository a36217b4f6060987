"""Twenty tenants of skewed sizes, filtered queries by Zipf's law, and their exact answers."""

from dataclasses import dataclass
from pathlib import Path
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

Vectors: TypeAlias = NDArray[np.float32]

TENANTS = 20
SIZE_EXPONENT = 1.7
TOP_K = 10
# The attribute aN takes N values, whatever the vector. With 1 there is no filter.
ONE_IN = [1, 2, 10, 100]
ATTRIBUTES = [f"a{values}" for values in ONE_IN[1:]]
# A row that is this close to the tenth nearest counts as a tie.
TIE = 1e-4


@dataclass
class Rows:
    first_id: int
    vectors: Vectors
    attributes: NDArray[np.int64]

    def part(self, start: int, count: int) -> "Rows":
        span = slice(start, start + count)
        return Rows(self.first_id + start, self.vectors[span], self.attributes[span])

    def each(self) -> list[tuple[int, Vectors, dict[str, int]]]:
        named = (dict(zip(ATTRIBUTES, values, strict=True)) for values in self.attributes.tolist())
        return list(zip(range(self.first_id, self.first_id + len(self.vectors)), self.vectors, named, strict=True))


@dataclass
class Query:
    tenant: int
    one_in: int
    value: int
    vector: Vectors
    truth: set[int]

    def recall(self, found: list[int]) -> float:
        return min(1, len(self.truth.intersection(found)) / min(TOP_K, len(self.truth)))


def unit(vectors: NDArray[np.floating]) -> Vectors:
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True), dtype=np.float32)


class Source:
    """Embeddings from files, or else generated ones. More rows than it has are mixed from neighbours."""

    def __init__(self, files: list[Path] | None, random: np.random.Generator) -> None:
        self.random = random
        self.rows, self.questions = (unit(np.load(it).astype("f4")) for it in files) if files else self.generate()
        parts = np.array_split(self.rows, 1 + len(self.rows) // 1000)
        self.near = np.vstack([np.argpartition(-part @ self.rows.T, 20)[:, :20].copy() for part in parts])

    def generate(self) -> list[Vectors]:
        """Overlapping topics in 48 dimensions, spread over 768 with some noise in each."""
        normal, count = self.random.standard_normal, 31_000
        latent = normal((200, 48))[self.random.integers(200, size=count)] + normal((count, 48))
        vectors = unit(latent @ normal((48, 768)) + 4 * normal((count, 768)))
        return [vectors[:30_000], vectors[30_000:]]

    def step(self, count: int) -> tuple[Vectors, Vectors]:
        """Random rows, and the way from each to one of its neighbours."""
        chosen = self.random.integers(len(self.rows), size=count)
        neighbours = self.near[chosen, self.random.integers(self.near.shape[1], size=count)]
        return self.rows[chosen], self.rows[neighbours] - self.rows[chosen]

    def take(self, first_id: int, real: int, mixed: int) -> Rows:
        (start, along), (_, across) = self.step(mixed), self.step(mixed)
        own = self.rows[self.random.permutation(len(self.rows))[:real]]
        attributes = self.random.integers(ONE_IN[1:], size=(real + mixed, len(ATTRIBUTES)))
        return Rows(first_id, np.vstack([own, unit(start + 0.5 * along + 0.7 * across)]), attributes)

    def tenants(self, largest: int) -> list[Rows]:
        sizes = [max(TOP_K, int(largest / rank**SIZE_EXPONENT)) for rank in range(1, TENANTS + 1)]
        return [self.take(0, min(size, len(self.rows)), max(0, size - len(self.rows))) for size in sizes]

    def queries(self, tenants: list[Rows], count: int) -> list[Query]:
        shares = 1 / np.arange(1, len(tenants) + 1)
        asked = self.random.choice(len(tenants), count, p=shares / shares.sum())
        queries = [query for tenant, rows in enumerate(tenants) for query in self.ask(tenant, rows, sum(asked == tenant))]
        return [queries[it] for it in self.random.permutation(len(queries))]

    def ask(self, tenant: int, rows: Rows, count: int) -> list[Query]:
        vectors, queries = self.questions[self.random.integers(len(self.questions), size=count)], []
        for number, (vector, scores) in enumerate(zip(vectors, vectors @ rows.vectors.T, strict=True)):
            kind, ids, value = number % len(ONE_IN), np.arange(len(scores)), 0
            if kind:
                value = int(self.random.choice(rows.attributes[:, kind - 1]))
                ids = ids[rows.attributes[:, kind - 1] == value]
            least = np.sort(scores[ids])[-TOP_K:][0] - TIE
            queries.append(Query(tenant, ONE_IN[kind], value, vector, set(ids[scores[ids] >= least].tolist())))
        return queries
