"""Sparse vectors and multi-vectors, against brute force: in the tail and in segments, across namespaces and under a token."""

import os
import random
import struct
import subprocess
from pathlib import Path
from typing import Any

import oracle
import pytest
from turbopuffer import Turbopuffer
from wire import KEY, URLS, Namespace, send

Row = dict[str, Any]
SPARSE = {"type": "{}f16", "sparse_knn": {"distance_metric": "dot_product"}}
KEYS = ["", "a", "a a", "ab", "é", "😀", '"', "1", "10", *(f"key-{number}" for number in range(60))]


def half(number: float) -> float:
    return struct.unpack("e", struct.pack("e", number))[0]


def single(number: float) -> float:
    return struct.unpack("f", struct.pack("f", number))[0]


def weights(dice: random.Random, most: int) -> dict[str, float]:
    keys = dice.choices(KEYS, weights=[1 / rank for rank in range(1, len(KEYS) + 1)], k=dice.randrange(most))
    return {key: dice.choice([0, 1, 65504, 6e-8, *[dice.random()] * 30]) for key in keys}


def product(row: Row, query: dict[str, float]) -> float:
    return sum(query[key] * half(row["terms"][key]) for key in sorted(query, key=str.encode) if key in (row["terms"] or {}))


def change(namespace: Namespace, rows: dict[int, Row], dice: random.Random, name: str, value: Any, **settings: Any) -> None:
    """Upserts, patches and deletes some rows. `value` draws the attribute `name`."""
    ids = dice.sample(range(400), 260)
    upserts = [{"id": id, "n": id % 50, "text": dice.choice(["rent", "fee"]), name: value() if id % 9 else None} for id in ids[:200]]
    patches = [{"id": id, name: value()} for id in ids[200:230]]
    namespace.write(upsert_rows=upserts, patch_rows=patches, deletes=ids[230:], **settings)
    rows |= {row["id"]: row for row in upserts} | {row["id"]: rows[row["id"]] | row for row in patches if row["id"] in rows}
    for id in ids[230:]:
        rows.pop(id, None)


def shown(rows: list[Row]) -> list[tuple[int, float]]:
    return [(row["id"], row["$dist"]) for row in rows]


def test_sparse_scores_are_exact_and_combine_like_any_other(namespace: Namespace) -> None:
    dice, rows = random.Random(1), {}
    text = {"type": "string", "full_text_search": True}
    # The first segment has no index, since that is turned on later.
    for terms in ("{}f16", SPARSE, SPARSE):
        change(namespace, rows, dice, "terms", lambda: weights(dice, 30), schema={"terms": terms, "text": text})
    stored = {row["id"]: row.get("terms") for row in namespace.rows()}
    rounded = lambda terms, way: terms and {key: way(weight) for key, weight in terms.items()}  # noqa: E731
    assert {id: rounded(it, single) for id, it in stored.items()} == {id: rounded(row["terms"], half) for id, row in rows.items()}
    assert namespace.count(filters=["terms", "Eq", None]) == sum(row["terms"] is None for row in rows.values())
    for _ in range(40):
        query, limit = weights(dice, 12) | {"unknown": 1}, dice.choice([1, 10, 999])
        filter, score = dice.choice([["And", []], ["n", "Lt", 25], ["id", "In", [3, 4]]]), ["terms", "SparseKNN", query]
        products = {id: product(row, query) for id, row in rows.items() if oracle.matches(row, filter)}
        expected = sorted(((id, it) for id, it in products.items() if it), key=lambda it: (-it[1], it[0]))
        found = namespace.query(rank_by=score, filters=filter, limit=limit, compute_attributes={"again": score})["rows"]
        assert shown(found) == expected[:limit] and all(row["again"] == row["$dist"] for row in found)

        words = dict(shown(namespace.query(rank_by=["text", "BM25", "rent"], limit=999)["rows"]))
        for rank_by, worth in [
            (["Sum", [["Product", 0.5, score], ["text", "BM25", "rent"]]], {id: it / 2 + words.get(id, 0) for id, it in products.items()}),
            (["Saturate", score, {"midpoint": 2}], {id: it / (it + 2) for id, it in products.items()}),
        ]:
            found = shown(namespace.query(rank_by=rank_by, filters=filter, limit=limit)["rows"])
            best = sorted((it for it in worth.values() if it), reverse=True)[:limit]
            assert [it for _, it in found] == pytest.approx(best) == [worth[id] for id, _ in found]


def late_distance(metric: str, own: list[list[float]], query: list[list[float]]) -> float:
    return sum(min(oracle.distance(metric, asked, vector) for vector in own) for asked in query)


@pytest.mark.parametrize("element, metric", [("f32", "cosine_distance"), ("f16", "euclidean_squared"), ("i8", "euclidean_squared")])
def test_multi_vectors_are_searched_exactly(namespace: Namespace, element: str, metric: str) -> None:
    dice, rows = random.Random(2), {}
    number = {"f32": lambda: single(dice.gauss(0, 1)), "f16": lambda: half(dice.gauss(0, 1)), "i8": lambda: dice.randrange(-1, 2)}[element]
    vectors = lambda: [[number() for _ in range(5)] for _ in range(dice.randrange(1, 7))]  # noqa: E731
    for _ in range(3):
        schema = {"tokens": {"type": f"[][5]{element}", "ann": {"late_interaction": True}}}
        change(namespace, rows, dice, "tokens", vectors, schema=schema, distance_metric=metric)
    stored = {row["id"]: [[*map(single, it)] for it in row["tokens"]] for row in namespace.rows(vector_encoding="base64") if "tokens" in row}
    assert stored == {id: row["tokens"] for id, row in rows.items() if row["tokens"]}
    for _ in range(20):
        query, filter = vectors(), dice.choice([["And", []], ["n", "Lt", 5]])
        distances = {id: late_distance(metric, own, query) for id, own in stored.items() if oracle.matches(rows[id], filter)}
        expected = sorted(distances, key=lambda id: (round(distances[id], 9), id))
        offset, limit, rank_by = dice.randrange(5), dice.choice([1, 10]), ["tokens", dice.choice(["ANN", "kNN"]), query]
        found = namespace.query(rank_by=rank_by, filters=filter, offset=offset, limit=limit)["rows"]
        assert shown(found) == [(id, pytest.approx(distances[id], abs=1e-5)) for id in expected[offset:][:limit]]
        near = namespace.ids(rank_by=rank_by, filters=filter, max_dist=found[0]["$dist"])
        assert near == [id for id in expected if distances[id] <= distances[expected[offset]] + 1e-9]


def test_both_work_across_namespaces_and_under_a_token() -> None:
    dice, whole, parts = random.Random(3), Namespace(), [Namespace(indexed=it) for it in (True, False, False)]
    tokens = lambda: [oracle.random_vector(dice) for _ in range(3)]  # noqa: E731
    rows = [{"id": id, "n": id % 7, "terms": weights(dice, 9), "tokens": tokens()} for id in range(200)]
    for namespace, own in [(whole, [row for row in rows if row["n"] < 5]), (parts[0], rows[:90]), (parts[1], rows[90:])]:
        namespace.write(upsert_rows=own, schema={"terms": SPARSE, "tokens": "[][12]f16"})
    parts[2].write(upsert_rows=[{"id": 1, "n": 1}])
    token = send("POST", "/v1/tokens", {"prefix": "", "filters": ["n", "Lt", 5]}).ok()["token"]
    for rank_by in (["terms", "SparseKNN", {"a": 1, "é": 0.3}], ["tokens", "ANN", tokens()]):
        limit = {"total": 12, "per": {"attributes": ["n"], "limit": 3}}
        body = {"rank_by": rank_by, "limit": limit, "offset": 1, "include_attributes": True}
        found = send("POST", "/v2/query", body | {"namespaces": [it.name for it in parts]}, {"Authorization": f"Bearer {token}"}).ok()
        assert found["lacking"] == [parts[2].name] and all(row.pop("$namespace") for row in found["rows"])
        assert found["rows"] == whole.query(**body)["rows"] != []
    parts[2].write(upsert_rows=[{"id": 1, "terms": ["a"]}])
    body = {"namespaces": [it.name for it in parts], "limit": 1, "include_attributes": ["terms"]}
    send("POST", "/v2/query", body).refused(400, saying="type of `terms`")


def test_the_sdk_writes_and_searches_both_and_they_survive_a_copy_and_an_export(tmp_path: Path) -> None:
    source, copy, imported = Namespace(), Namespace(), Namespace()
    namespace = Turbopuffer(base_url=URLS[0], api_key=KEY).namespace(source.name)
    schema = {"terms": SPARSE, "tokens": {"type": "[][2]f32", "ann": {"late_interaction": True}}}
    rows = [{"id": 1, "terms": {"lease": 1.5, "2043": 0.25}, "tokens": [[1, 0], [0.6, 0.8]]}, {"id": 2, "terms": {}, "tokens": [[0.1, -1]] * 150_000}]
    namespace.write(upsert_rows=rows, schema=schema, distance_metric="cosine_distance")
    queries = [{"rank_by": ("terms", "SparseKNN", {"lease": 1.0, "rent": 0.5}), "limit": 9}, {"rank_by": ("tokens", "ANN", [[0, 1], [1, 0]]), "limit": 1}]
    sparse, multi = namespace.multi_query(queries=queries).results
    assert [(row.id, row["$dist"]) for row in sparse.rows + multi.rows] == [(1, 1.5), (1, pytest.approx(0.2))]
    assert namespace.schema()["terms"].sparse_knn.distance_metric == "dot_product"

    copy.write(copy_from_namespace=source.name)
    tool, file = [os.environ["CLUSTER_PROGRAM"]], tmp_path / "rows.ndjson"
    options = {"env": os.environ | {"FRESHET_URL": URLS[0], "FRESHET_API_KEY": KEY}, "check": True}
    file.write_bytes(subprocess.run([*tool, "export", source.name], stdout=subprocess.PIPE, **options).stdout)
    subprocess.run([*tool, "import", imported.name, file], **options)
    for other in (copy, imported):
        assert (other.schema(), other.rows()) == (source.schema(), source.rows())
        assert other.query(queries=queries)["results"] == source.query(queries=queries)["results"]


def test_what_does_not_fit_is_refused_with_the_reason(plain: Namespace) -> None:
    plain.write(upsert_rows=[{"id": 1, "n": 1}], schema={"terms": SPARSE, "bare": "{}f16", "tokens": "[][2]f16", "wide": "[][1024]f32"})
    for reason, row in {
        "from 0 to 65504": {"terms": {"a": -1}},
        "must be from 0": {"terms": {"a": 65520}},
        "at most 128 bytes": {"terms": {"a" * 129: 1}},
        "no U+0000": {"terms": {"a\0": 1}},
        "at most 4096 numbers": {"terms": {str(key): 1 for key in range(4097)}},
        "object of at most": {"terms": {"a": "1"}},
        "has type {}f16": {"terms": ["a"]},
        "has type [][2]f16": {"tokens": []},
        "2 dimensions": {"tokens": [[1, 2], [1]]},
        "range of f16": {"tokens": [[1, 1e9]]},
        "only finite numbers": {"tokens": [[1, "2"]]},
        "at most 8388608 bytes": {"wide": [[1] * 1024] * 2049},
    }.items():
        plain.try_write(upsert_rows=[{"id": 2} | row]).refused(400, saying=reason)
    plain.try_write(patch_rows=[{"id": 1, "terms": {"$add": ["a"]}}]).refused(400, saying="has type {}f16")
    send("POST", plain.v2, b'{"upsert_rows": [{"id": 2, "terms": {"a": 1, "\\u0061": 2}}]}').refused(400, saying="twice")
    plain.try_write(upsert_rows=[{"id": 2}], distance_metric="euclidean_squared").refused(400, saying="cosine_distance")
    for reason, schema in {
        "no option but `sparse_knn`": {"terms": {"full_text_search": True}},
        "no option but `ann`": {"tokens": {"filterable": True}},
        "needs the type {}f16": {"n": {"sparse_knn": SPARSE["sparse_knn"]}},
        "must be dot_product": {"terms": {"sparse_knn": {"distance_metric": "cosine_distance"}}},
        "from {}f16 to []string": {"terms": "[]string"},
        "from int to [][2]f16": {"n": "[][2]f16"},
    }.items():
        plain.try_write(schema=schema).refused(400, saying=reason)
    for reason, query in {
        "`sparse_knn` is not enabled": {"rank_by": ["bare", "SparseKNN", {}]},
        "no such attribute": {"rank_by": ["n", "SparseKNN", {}]},
        "must be from 0": {"rank_by": ["terms", "SparseKNN", {"a": -1}]},
        "no such multi-vector": {"rank_by": ["terms", "ANN", [[1, 2]]]},
        "2 dimensions": {"rank_by": ["tokens", "ANN", [[1]]]},
        "at most 256": {"rank_by": ["tokens", "ANN", [[1, 2]] * 257]},
        "cannot be used here": {"filters": ["terms", "Contains", "a"]},
        "cannot group by": {"aggregate_by": {"n": ["Count"]}, "group_by": [{"key": ["ForEachUnique", "terms"]}]},
    }.items():
        plain.try_query(limit=1, **query).refused(400, saying=reason)
    assert plain.ids() == [1]
