"""A page of results in one request, against brute force: in one namespace, across several, and under a token."""

import random
import struct
import uuid
from collections import Counter
from dataclasses import dataclass
from typing import Any

import oracle
import pytest
from wire import KEY, Namespace, Reply, send

Row = dict[str, Any]
NAME = "$namespace"
SCHEMA = {
    "text": {"type": "string", "full_text_search": True},
    "year": "int",
    "tags": "[]string",
    "vector": {"type": "[12]f32", "ann": True, "nullable": True},
}
TO = oracle.random_vector(random.Random(0))
KNN = ["vector", "kNN", TO]
COUNT = {"n": ["Count"]}


@dataclass
class World:
    """Where queries go, and the `rows` that they may see there. Each row has its namespace."""

    names: list[str]
    is_across: bool
    key: str
    metric: str
    rows: list[Row]
    hidden: list[Row]

    def try_ask(self, **body: Any) -> Reply:
        path = "/v2/query" if self.is_across else f"/v2/namespaces/{self.names[0]}/query"
        scope = {"namespaces": self.names} if self.is_across else {}
        return send("POST", path, body | scope, {"Authorization": f"Bearer {self.key}"})

    def ask(self, **body: Any) -> Row:
        return self.try_ask(**body).ok()

    def places(self, rows: list[Row]) -> list[tuple[int, str]]:
        assert all(set(row) & {"$group", "$fused_point", "$point.vector"} == set() for row in rows)
        return [(row["id"], row.get(NAME, self.names[0])) for row in rows]

    def nearest(self, to: list[float] = TO) -> list[Row]:
        ranked = [row for row in self.rows if row["vector"]]
        return sorted(ranked, key=lambda row: oracle.distance(self.metric, row["vector"], to))

    def collapsed(self, rows: list[Row], least: float) -> list[Row]:
        kept: list[Row] = []
        for row in rows:
            others = [it["vector"] for it in kept if it["vector"] and row["vector"]]
            kept += [row] * all(oracle.distance(self.metric, row["vector"], other) >= least for other in others)
        return kept


def row_of(id: int, dice: random.Random, originals: list[list[float]]) -> Row:
    """Each vector is a slightly changed copy of one of the `originals`."""
    numbers = [it + dice.gauss(0, 0.05) for it in dice.choice(originals)]
    return {
        "id": id,
        "vector": list(struct.unpack("12f", struct.pack("12f", *numbers))) if dice.random() < 0.95 else None,
        "doc": f"doc-{int(dice.paretovariate(0.7)) % 40}",
        "year": dice.choice([None, *range(2000, 2009)]),
        "tags": dice.sample("abcdef", dice.randrange(3)),
        "text": " ".join(dice.choices(["rent", "notice", "lease", "term", "fee"], k=3)),
        "reader": dice.choice(["ann", "ann", "bo"]),
    }


def make_world(kind: str) -> World:
    dice, prefix = random.Random(kind), f"page-{uuid.uuid4().hex}-"
    originals, rows = [oracle.random_vector(dice) for _ in range(60)], []
    metric = "cosine_distance" if "cosine" in kind else "euclidean_squared"
    parts = [Namespace(f"{prefix}{number}") for number in range(3 if "across" in kind else 1)]
    for part in parts:
        # Namespaces share their ids. All but the last write are in segments.
        for first in (0, 60, 120):
            part.indexed = first < 120
            written = [row_of(id, dice, originals) for id in range(first, first + 60)]
            part.write(upsert_rows=written, schema=SCHEMA, distance_metric=metric)
            rows += [row | {NAME: part.name} for row in written]
    key, hidden = KEY, []
    if "token" in kind:
        key = send("POST", "/v1/tokens", {"prefix": prefix, "filters": ["reader", "Eq", "ann"]}).ok()["token"]
        rows, hidden = ([row for row in rows if row["reader"] == reader] for reader in ("ann", "bo"))
    rows.sort(key=lambda row: (row["id"], row[NAME]))
    return World([part.name for part in parts], "across" in kind, key, metric, rows, hidden)


@pytest.fixture(scope="module", params=["one", "cosine", "across", "token", "token across cosine"])
def world(request: pytest.FixtureRequest) -> World:
    return make_world(request.param)


@pytest.fixture(scope="module", params=["across", "token across"])
def several(request: pytest.FixtureRequest) -> World:
    return make_world(request.param)


def ordered(items: list[Row], keys: list[list[str]]) -> list[Row]:
    for name, way in reversed(keys):
        items = sorted(items, key=lambda item: oracle.rank(item[name]), reverse=way == "desc")
    return items


def groups_of(rows: list[Row], names: list[str]) -> list[Row]:
    groups = []
    for key in {tuple(row[name] for name in names) for row in rows}:
        members = [row for row in rows if tuple(row[name] for name in names) == key]
        years = [row["year"] for row in members if row["year"]]
        numbers = {"n": len(members), "last": max(years, default=None), "mean": sum(years) / len(years) if years else None}
        groups.append(dict(zip(names, key, strict=False)) | numbers)
    return ordered(groups, [[name, "asc"] for name in names])


def limited(rows: list[Row], names: list[str], most: int) -> list[Row]:
    counts: Counter[tuple[Any, ...]] = Counter()
    keys = [tuple(row[name] for name in names) for row in rows]
    return [row for row, key in zip(rows, keys, strict=False) if not counts.update([key]) and counts[key] <= most]


def fused(*rankings: list[Row]) -> list[Row]:
    scores: dict[tuple[int, str], float] = Counter()
    for ranking in rankings:
        for rank, row in enumerate(ranking, 1):
            scores[row["id"], row[NAME]] += 1 / (60 + rank)
    found = {(row["id"], row[NAME]): row for ranking in rankings for row in ranking}
    return [found[place] for place in sorted(found, key=lambda place: (-round(scores[place], 12), place))]


AGGREGATES = COUNT | {"last": ["Max", "year"], "mean": ["Avg", "year"]}


@pytest.mark.parametrize(
    "order", [[["n", "desc"]], [["n", "asc"], ["doc", "desc"]], [["mean", "asc"]], [["last", "desc"], ["n", "desc"]]]
)
def test_groups_come_in_any_order_and_by_pages(world: World, order: list[list[str]]) -> None:
    for names in (["doc"], ["year", "doc"]):
        expected = ordered(groups_of(world.rows, names), order)
        for offset, limit in [(0, 3), (2, 5), (0, len(expected)), (len(expected) - 1, 4)]:
            reply = world.ask(aggregate_by=AGGREGATES, group_by=names, order_by=order, offset=offset, limit=limit)
            assert reply["aggregation_groups"] == expected[offset:][:limit]
            assert reply.get("groups_remaining", False) == (offset + limit < len(expected))


def test_one_request_gives_different_hits_with_a_total_and_facets(world: World) -> None:
    by_year = ordered(world.rows, [["year", "desc"]])
    tags = {"aggregate_by": COUNT, "group_by": [{"tag": ["ForEachUnique", "tags"]}], "order_by": ["n", "desc"], "limit": 3}
    queries = [
        {"aggregate_by": COUNT, "filters": ["year", "Gte", 2004]},
        {"rank_by": KNN, "limit": 60, "compute_attributes": {"far": ["vector", "VectorDist", TO]}},
        tags,
        {"rank_by": ["year", "desc"], "limit": 60, "compute_attributes": {"score": ["text", "BM25", "rent"]}},
    ]
    limit = {"total": 10, "per": {"attributes": ["doc"], "limit": 3}, "distinct": {"vector": "vector", "min_dist": 0.2}}
    reply = world.ask(queries=queries, rerank_by=["RRF", {"weights": [1, 1]}], limit=limit, offset=2)
    hits, total, facets = reply["results"]
    expected = world.collapsed(limited(fused(world.nearest()[:60], by_year[:60]), ["doc"], 3), 0.2)
    assert world.places(hits["rows"]) == world.places(expected[2:12])
    assert all({"far", "score"} <= set(hit) for hit in hits["rows"])
    assert total == {"aggregations": {"n": sum((row["year"] or 0) >= 2004 for row in world.rows)}}
    counts = Counter(sorted(tag for row in world.rows for tag in row["tags"]))
    assert facets["aggregation_groups"] == [{"tag": tag, "n": n} for tag, n in counts.most_common(3)]


def test_max_dist_keeps_the_rows_up_to_a_distance_that_a_reply_has_shown(world: World) -> None:
    rows = world.ask(rank_by=KNN, limit=30)["rows"]
    assert world.places(rows) == world.places(world.nearest()[:30])
    for count in range(1, 30, 4):
        assert world.ask(rank_by=KNN, limit=30, max_dist=rows[count - 1]["$dist"])["rows"] == rows[:count]
    assert world.ask(rank_by=KNN, limit=30, offset=3, max_dist=rows[4]["$dist"])["rows"] == rows[3:5]
    queries = [{"rank_by": ["vector", "ANN", TO], "limit": 9, "max_dist": 0}, {"limit": 2}]
    assert world.places(world.ask(queries=queries, rerank_by=["RRF"])["results"][0]["rows"]) == world.places(world.rows[:2])


def test_near_copies_give_way_to_better_rows_under_any_ranking(world: World) -> None:
    for rank_by, ranked in [(KNN, world.nearest()), (["year", "asc"], ordered(world.rows, [["year", "asc"]]))]:
        for least, offset, total, candidates in [(0.06, 0, 10, 100), (0.002, 3, 7, 100), (0.3, 0, 20, 22), (0.3, 5, 500, 999)]:
            limit = {"total": total, "distinct": {"vector": "vector", "min_dist": least}}
            limit["distinct"] |= {"candidates": candidates} if candidates != 100 else {}
            reply = world.ask(rank_by=rank_by, limit=limit, offset=offset)
            expected = world.collapsed(ranked[:candidates], least)[offset:][:total]
            assert world.places(reply["rows"]) == world.places(expected)
            assert all("vector" not in row for row in reply["rows"])
            assert reply.get("candidates_exhausted", False) == (len(expected) < total and candidates <= len(ranked))


def test_the_namespace_can_be_grouped_and_aggregated(several: World) -> None:
    for names in ([NAME], ["year", NAME]):
        expected = groups_of(several.rows, names)
        assert several.ask(aggregate_by=AGGREGATES, group_by=names)["aggregation_groups"] == expected
        counts = [{name: group[name] for name in [*names, "n"]} for group in ordered(expected, [["n", "desc"]])]
        assert several.ask(aggregate_by=COUNT, group_by=names, order_by=["n", "desc"])["aggregation_groups"] == counts
    assert several.ask(aggregate_by=COUNT, group_by=[NAME], filters=["year", "Eq", 1])["aggregation_groups"] == []
    functions = {name: [name, NAME] for name in ("Distinct", "CountDistinct", "Max", "Count")}
    rows = [row for row in several.rows if row[NAME] != several.names[2]]
    reply = several.ask(aggregate_by=functions, filters=[NAME, "NotGlob", "*-2"])
    assert reply["aggregations"] == {"Distinct": several.names[:2], "CountDistinct": 2, "Max": several.names[1], "Count": len(rows)}


def test_the_namespace_can_be_filtered_sorted_and_limited(several: World) -> None:
    first, second, third = several.names
    rules = [["And", [[NAME, "Eq", first], ["year", "Lt", 2003]]], ["Not", [NAME, "In", [first, second]]]]
    for filter in (["Or", rules], [NAME, "Gt", first], [NAME, "Eq", None]):
        rows = several.ask(filters=filter, limit=999, include_attributes=[NAME], compute_attributes={"is": [NAME, "Eq", third]})["rows"]
        assert several.places(rows) == several.places([row for row in several.rows if oracle.matches(row, filter)])
        assert all(row["is"] == (row[NAME] == third) for row in rows)
    for keys in ([[NAME, "desc"]], [["year", "desc"], [NAME, "desc"], ["doc", "asc"]], [["doc", "asc"], [NAME, "asc"]]):
        rows = several.ask(rank_by=keys, offset=150, limit=60)["rows"]
        assert several.places(rows) == several.places(ordered(several.rows, keys)[150:210])
    for names in ([NAME], ["doc", NAME]):
        limit = {"total": 25, "per": {"attributes": names, "limit": 2}}
        rows = several.ask(rank_by=KNN, limit=limit)["rows"]
        assert several.places(rows) == several.places(limited(several.nearest(), names, 2)[:25])
        reply = several.ask(queries=[{"rank_by": KNN, "limit": 40}, {"limit": 40}], rerank_by=["RRF"], limit=limit)
        expected = limited(fused(several.nearest()[:40], several.rows[:40]), names, 2)
        assert several.places(reply["results"][0]["rows"]) == several.places(expected[:25])
    several.try_ask(limit=1, filters=[NAME, "Eq", 1]).refused(400, saying="`$namespace`: type mismatch")


def distinct(total: int = 5, **rule: Any) -> Row:
    return {"total": total, "distinct": {"vector": "vector", "min_dist": 0.1} | rule}


GROUPED = {"aggregate_by": COUNT | {"all": ["Distinct", "id"]}, "group_by": ["id"]}
FUSED = {"queries": [{"limit": 1}, {"limit": 1}], "rerank_by": ["RRF"]}
REFUSALS = {
    "cannot order groups by `year`": GROUPED | {"order_by": ["year", "asc"]},
    "cannot order groups by `all`": GROUPED | {"order_by": ["all", "asc"]},
    "`order_by` is [label": GROUPED | {"order_by": ["vector", "ANN", [1]]},
    "cannot be used with `limit.distinct`": GROUPED | {"limit": distinct()},
    "`max_dist` is only": {"limit": 1, "max_dist": 1},
    "`max_dist` cannot be negative": {"rank_by": ["vector", "ANN", [1]], "limit": 1, "max_dist": -1},
    "`max_dist` cannot stand beside": FUSED | {"max_dist": 1},
    "must be over 0": {"limit": distinct(min_dist=0)},
    "`id` is not one": {"limit": distinct(vector="id")},
    "at most 1000": {"limit": distinct(1000), "offset": 1},
    "may be at most 1000": FUSED | {"limit": distinct(1001)},
    "at most its 4 candidates": {"limit": distinct(candidates=4)},
    "from 1 to 10000": {"limit": distinct(candidates=10_001)},
    "has no `candidates`": FUSED | {"limit": distinct(candidates=9)},
    "must see the earlier rows": {"rank_by": ["vector", "ANN", [1]], "limit": distinct(), "after": {"$dist": 0, "id": 1}},
    "two or more `queries` for rows": FUSED | {"queries": [{"limit": 1}, {"aggregate_by": COUNT}]},
    "only a query across namespaces": {"limit": 1, "filters": [NAME, "Eq", "a"]},
}


def test_what_cannot_be_done_is_refused_with_the_reason(plain: Namespace) -> None:
    plain.write(upsert_rows=[{"id": 1, "vector": [1]}], distance_metric="cosine_distance")
    for reason, body in REFUSALS.items():
        plain.try_query(**body).refused(400, saying=reason)
