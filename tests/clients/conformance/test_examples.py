"""More like these, against the mean that a client would work out. And a query's profile."""

# A fixture that is imported is named again by each test that uses it.
# ruff: noqa: F811
import math
import uuid
from typing import Any

import pytest
from test_pages import COUNT, KNN, NAME, TO, Row, World, fused, world  # noqa: F401
from wire import COSINE, Namespace, send


def example(world: World, row: Row) -> Any:
    return {"id": row["id"], NAME: row[NAME]} if world.is_across else row["id"]


def mean(world: World, *weighted: tuple[float, list[list[float]]]) -> list[float]:
    scale = math.hypot if "cosine" in world.metric else lambda *_: 1
    terms = [[weight * it / scale(*vector) / len(vectors) for it in vector] for weight, vectors in weighted for vector in vectors]
    return [sum(column) / sum(weight for weight, vectors in weighted if vectors) for column in zip(*terms, strict=False)]


@pytest.mark.parametrize("given, liked, unliked", [(0, 1, 0), (1, 3, 2), (2, 0, 1), (0, 60, 40), (1, 0, 0)])
def test_the_search_is_for_the_weighted_mean_and_leaves_the_examples_out(world: World, given: int, liked: int, unliked: int) -> None:
    marked, questions = world.nearest()[: liked + unliked], [TO, [3.0] * 12][:given]
    good, bad = marked[:liked], marked[liked:]
    to = mean(world, (1, questions), (1, [row["vector"] for row in good]), (-0.5, [row["vector"] for row in bad]))
    examples = {"like": questions + [example(world, row) for row in good], "unlike": [example(world, row) for row in bad]}
    others = [row for row in world.nearest(to) if row not in marked]

    # The query's filter need not pass the examples.
    rows = world.ask(rank_by=["vector", "kNN", examples], filters=["year", "Gte", 2002], limit=8)["rows"]
    assert world.places(rows) == world.places([row for row in others if (row["year"] or 0) >= 2002][:8])
    by_hand = world.ask(rank_by=["vector", "kNN", to], limit=999)["rows"]
    distances = dict(zip(world.places(by_hand), (row["$dist"] for row in by_hand), strict=False))
    assert [row["$dist"] for row in rows] == pytest.approx([distances[it] for it in world.places(rows)], rel=1e-4, abs=1e-6)

    queries = [{"rank_by": ["vector", "ANN", examples], "limit": 20, "offset": 0}, {"limit": 20}, {"aggregate_by": COUNT}]
    assert world.ask(queries=queries)["results"][2]["aggregations"]["n"] == len(world.rows)
    hits, total = world.ask(queries=queries, rerank_by=["RRF"])["results"]
    unmarked = [row for row in world.rows if row not in marked]
    assert world.places(hits["rows"]) == world.places(fused(others[:20], unmarked[:20]))
    assert total["aggregations"]["n"] == len(unmarked)


def test_a_row_that_is_hidden_or_has_no_vector_is_refused_like_one_that_does_not_exist(world: World) -> None:
    rows = [world.rows[0] | {"id": 999}, next(row for row in world.rows if not row["vector"])]
    rows += [row for row in world.hidden if row["vector"]][:3]
    for row in rows:
        for examples in ({"like": [example(world, row)]}, {"like": [TO], "unlike": [example(world, row)]}):
            refusal, place = world.try_ask(rank_by=["vector", "ANN", examples], limit=1), f" in '{row[NAME]}'" * world.is_across
            assert (refusal.status, refusal.body["error"]) == (400, f"`like`: no row{place} has the id {row['id']} and a `vector`")


def test_an_example_may_lie_in_any_namespace_that_the_key_can_read() -> None:
    searched, other, id = Namespace(), Namespace(), str(uuid.uuid4())
    searched.write(upsert_rows=[{"id": id, "vector": [1, 0]}], schema={"id": "uuid"}, **COSINE)
    other.write(upsert_rows=[{"id": id, "vector": [0, 5]}], schema={"id": "uuid"}, **COSINE)
    body = {"namespaces": [searched.name], "rank_by": ["vector", "ANN", {"like": [{"id": id.upper(), NAME: other.name}]}], "limit": 9}
    assert send("POST", "/v2/query", body).ok()["rows"] == [{"id": id, "$dist": 1, NAME: searched.name}]
    token = send("POST", "/v1/tokens", {"namespace": searched.name, "filters": ["And", []]}).ok()["token"]
    send("POST", "/v2/query", body, {"Authorization": f"Bearer {token}"}).refused(403)
    body["rank_by"] = ["vector", "ANN", {"like": [id]}]
    send("POST", "/v2/query", body).refused(400, saying=NAME)


@pytest.mark.parametrize("metric", ["cosine_distance", "euclidean_squared"])
def test_the_mean_of_whole_numbers_is_rounded(metric: str) -> None:
    namespace, vectors = Namespace(), [[9, 0], [0, 10], [5, 5], [-3, 8]]
    rows = [{"id": id, "vector": vector} for id, vector in enumerate(vectors)]
    namespace.write(upsert_rows=rows, schema={"vector": {"type": "[2]i8", "ann": True}}, distance_metric=metric)
    assert namespace.ids(rank_by=["vector", "ANN", {"like": [0, 1]}]) == [2, 3]


def test_examples_that_cannot_be_used_are_refused_with_the_reason(plain: Namespace) -> None:
    plain.write(upsert_rows=[{"id": 1, "vector": [1, 0], "year": 1}], **COSINE)
    for reason, name, examples in [
        ("needs an example", "vector", {"like": [], "unlike": [1]}),
        ("at most 100", "vector", {"like": [1] * 100, "unlike": [1]}),
        ("missing field `like`", "vector", {}),
        ("expected an id", "vector", {"like": [-1]}),
        ("type mismatch", "vector", {"like": ["one"]}),
        ("must have 2 dimensions", "vector", {"like": [1, [1, 2, 3]]}),
        ("only in a query across namespaces", "vector", {"like": [{"id": 1, NAME: plain.name}]}),
        ("`like` needs a vector", "year", {"like": [1]}),
        ("give `Embed` a `model`", "vector", {"like": [1, ["Embed", "rent"]]}),
    ]:
        plain.try_query(rank_by=[name, "ANN", examples], limit=1).refused(saying=reason)
    assert "plan_text" in send("POST", f"{plain.v2}/explain_query", {"rank_by": ["vector", "ANN", {"like": [1]}], "limit": 1}).ok()


def test_a_profile_counts_each_steps_rows_and_changes_no_answer(world: World) -> None:
    recent, matches = ["year", "Gte", 2004], [row for row in world.rows if (row["year"] or 0) >= 2004]
    queries = [
        {"rank_by": KNN, "filters": recent, "limit": {"total": 3, "distinct": {"vector": "vector", "min_dist": 0.01}}},
        {"rank_by": ["text", "BM25", "rent"], "limit": 5, "compute_attributes": {"why": ["Highlight", "text"]}},
        {"aggregate_by": COUNT, "group_by": ["year"], "filters": ["id", "In", {"$select": "id", "filters": recent}]},
    ]
    usual = world.ask(queries=queries, profile=False)
    assert "profile" not in usual
    if world.hidden:
        return world.try_ask(queries=queries, profile=True).refused(400, saying="with a token")
    reply = world.ask(queries=queries, profile=True)
    assert reply["results"] == usual["results"]
    assert all(step["ms"] >= 0 and step["wait_ms"] >= 0 and step["runs"] >= 1 for step in reply["profile"])
    rows, parts = {(step["step"], step["query"]): step["rows"] for step in reply["profile"]}, len(world.names)
    assert rows["filter", 2] == len(matches) and rows["filter", 0] == sum(bool(row["vector"]) for row in matches)
    assert rows["aggregate", 2] == 5 * parts and rows["collapse", 0] == 3 and rows["read", 1] == 5 * parts <= rows["rank", 1]
    if world.is_across:
        assert rows["count_words", None] == 0 and rows["fetch", None] == 100 + 5
    else:
        assert rows["select", None] == len(matches) and rows["compute", 1] == 5
    world.try_ask(queries=[{"limit": 1, "profile": True}]).refused(400, saying="whole request")


def test_a_profile_has_the_collapse_of_a_fusion(world: World) -> None:
    if world.hidden:
        return world.try_ask(limit=1, profile=True).refused(400, saying="with a token")
    queries = [{"rank_by": KNN, "limit": 20}, {"rank_by": ["text", "BM25", "rent"], "limit": 20}]
    for limit, expected in [(3, []), ({"total": 3, "distinct": {"vector": "vector", "min_dist": 0.01}}, [(None, 3)])]:
        profile = world.ask(queries=queries, rerank_by=["RRF"], limit=limit, profile=True)["profile"]
        assert [(step["query"], step["rows"]) for step in profile if step["step"] == "collapse"] == expected
