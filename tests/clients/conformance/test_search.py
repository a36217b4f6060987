"""Random queries over documents that were overwritten, patched and deleted, against brute force."""

import math
from dataclasses import dataclass
from random import Random

import pytest
from oracle import DOMAINS, SCHEMA, distance, matches, random_filter, random_value, random_vector, rank
from wire import Namespace, send

IDS = range(4000)


@dataclass
class Corpus:
    namespace: Namespace
    metric: str
    documents: dict

    def churn(self, random, rows):
        ids = random.sample(IDS, rows)
        attributes = lambda names: {name: random_value(random, name) for name in names}
        upserts = [
            {"id": id, "vector": random_vector(random)} | attributes(SCHEMA) for id in ids[rows // 4 :]
        ]
        patches = [{"id": id} | attributes(random.sample(list(SCHEMA), 3)) for id in ids[: rows // 8]]
        deletes = ids[rows // 8 : rows // 4]
        self.namespace.write(
            upsert_rows=upserts,
            patch_rows=patches,
            deletes=deletes,
            schema=SCHEMA,
            distance_metric=self.metric,
        )
        self.documents |= {row["id"]: row for row in upserts}
        for patch in patches:
            self.documents.get(patch["id"], {}).update(patch)
        for id in deletes:
            self.documents.pop(id, None)

    def trials(self, count):
        """Random filters, each with the documents that it matches in order of id."""
        random = Random(count)
        for _ in range(count):
            # An idle namespace is soon indexed, so only more writes keep a tail beside the segments.
            if not self.namespace.indexed:
                self.churn(random, 8)
            filter = random_filter(random, IDS)
            yield random, filter, [row for _, row in sorted(self.documents.items()) if matches(row, filter)]


@pytest.fixture(params=["tail", "indexed", "both"])
def corpus(request):
    metric = "euclidean_squared" if request.param == "both" else "cosine_distance"
    corpus, random = Corpus(Namespace(indexed=request.param != "tail"), metric, {}), Random(0)
    corpus.churn(random, 4000)
    corpus.churn(random, 600)
    corpus.namespace.indexed = request.param == "indexed"
    corpus.churn(random, 200)
    return corpus


def test_filters_orders_and_aggregates_are_exact(corpus):
    for random, filter, matching in corpus.trials(250):
        name, order = random.choice(["id", *DOMAINS]), random.choice(["asc", "desc"])
        offset, limit = random.choice([0, 0, 7]), random.choice([1, 20, 9000])
        sums = {name: ["Sum", name] for name in ("int", "uint", "float")}
        queries = [
            {"filters": filter, "rank_by": [name, order], "offset": offset, "limit": limit},
            {"filters": filter, "aggregate_by": {"count": ["Count"], **sums}},
        ]
        ranked, aggregated = corpus.namespace.query(queries=queries)["results"]
        expected = sorted(matching, key=lambda row: rank(row[name]), reverse=order == "desc")
        assert ranked["rows"] == [{"id": row["id"]} for row in expected[offset : offset + limit]], queries[0]
        values = {name: [row[name] or 0 for row in matching] for name in sums}
        rounding = 1e-12 * sum(map(abs, values["float"]))
        assert aggregated["aggregations"] == {
            "count": len(matching),
            "int": sum(values["int"]),
            "uint": sum(values["uint"]),
            "float": pytest.approx(math.fsum(values["float"]), abs=rounding),
        }, filter


def test_vector_search_returns_true_distances_and_enough_rows(corpus):
    recalls = []
    for random, filter, matching in corpus.trials(80):
        vector, limit = random_vector(random), random.choice([1, 10, 100])
        distances = {row["id"]: distance(corpus.metric, row["vector"], vector) for row in matching}
        best = sorted(distances.values())[:limit]
        for method in ["ANN", "kNN"]:
            rows = corpus.namespace.query(rank_by=["vector", method, vector], filters=filter, top_k=limit)[
                "rows"
            ]
            found = [distances[row["id"]] for row in rows]
            assert len({row["id"] for row in rows}) == len(rows) == len(best), filter
            assert [row["$dist"] for row in rows] == pytest.approx(found, rel=1e-4, abs=1e-4)
            assert rows == sorted(rows, key=lambda row: (row["$dist"], row["id"]))
            if method == "kNN":
                assert found == pytest.approx(best, rel=1e-5, abs=1e-5), filter
            elif best:
                recalls.append(sum(each <= best[-1] for each in found) / len(best))
    assert sum(recalls) / len(recalls) >= 0.9
    measured = send("POST", f"{corpus.namespace.v1}/_debug/recall", {"num": 50}).ok()
    assert measured["avg_recall"] >= 0.9
    assert measured["avg_ann_count"] == measured["avg_exhaustive_count"] == 10


def test_paging_by_id_exports_a_copy_after_writes_by_filter(corpus):
    doomed, marked = ["[]int", "AnyGt", 30], ["string", "Lte", "a"]
    corpus.namespace.write(delete_by_filter=doomed, patch_by_filter={"filters": marked, "patch": {"int": 7}})
    kept = [row for _, row in sorted(corpus.documents.items()) if not matches(row, doomed)]
    expected = [row | {"int": 7} if matches(row, marked) else row for row in kept]
    copy = Namespace()
    assert copy.write(copy_from_namespace=corpus.namespace.name)["rows_affected"] == len(expected)
    for namespace in [corpus.namespace, copy]:
        exported, after = [], None
        while page := namespace.query(filters=["id", "Gt", after], limit=500, include_attributes=True)[
            "rows"
        ]:
            exported, after = exported + page, page[-1]["id"]
        assert len(exported) == len(expected)
        for row, document in zip(exported, expected):
            present = {name: value for name, value in document.items() if value is not None}
            assert row == present | {"vector": pytest.approx(document["vector"], rel=1e-7)}
