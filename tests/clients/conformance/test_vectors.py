"""Namespaces with several vectors, against brute force."""

from random import Random

import pytest
from oracle import distance
from wire import COSINE, EUCLIDEAN, Namespace, packed, send

TYPES = {"vector": (8, "f32"), "title": (33, "f16"), "body": (64, "f32")}
SCHEMA = {name: {"type": f"[{length}]{element}", "ann": True} for name, (length, element) in TYPES.items()}
PAIR = {"type": "[2]f32", "ann": True}


def draw(random, name):
    """Near one of 20 topics, chosen afresh for each vector, in numbers that `f16` holds exactly."""
    topic = Random(f"{name}{random.randrange(20)}")
    return [(topic.randint(-200, 200) + random.randint(-80, 80)) / 64 for _ in range(TYPES[name][0])]


def document(random, id):
    return {"id": id, "n": random.randrange(1000)} | {name: draw(random, name) for name in TYPES}


@pytest.mark.parametrize("metric", [COSINE, EUCLIDEAN])
def test_searching_any_vector_agrees_with_brute_force(namespace, metric):
    random, documents = Random(0), {}
    for count in [3000, 400, 60]:
        ids = random.sample(range(3000), count)
        rows, patched, deleted = ids[count // 5 :], ids[: count // 10], ids[count // 10 : count // 5]
        rows = [document(random, id) for id in rows]
        patches = [{"id": id, "n": 0} for id in patched]
        namespace.write(upsert_rows=rows, patch_rows=patches, deletes=deleted, schema=SCHEMA, **metric)
        documents |= {row["id"]: row for row in rows}
        documents |= {id: documents[id] | {"n": 0} for id in patched if id in documents}
        documents = {id: row for id, row in documents.items() if id not in deleted}
    assert namespace.rows() == [documents[id] for id in sorted(documents)]

    for name in TYPES:
        recalls = []
        for below in [1000, 500, 20, 2] * 4:
            vector, returned = draw(random, name), random.choice(list(TYPES))
            matching = [row for row in documents.values() if row["n"] < below]
            true = {row["id"]: distance(metric["distance_metric"], row[name], vector) for row in matching}
            best = sorted(true.values())[:10]
            query = {"filters": ["n", "Lt", below], "top_k": 10, "include_attributes": [returned]}
            for method in ["ANN", "kNN"]:
                rows = namespace.query(rank_by=[name, method, vector], **query)["rows"]
                assert len({row["id"] for row in rows}) == len(best)
                for row in rows:
                    expected = {"id": row["id"], returned: documents[row["id"]][returned]}
                    assert row == expected | {"$dist": pytest.approx(true[row["id"]], rel=1e-4, abs=1e-4)}
                found = [true[row["id"]] for row in rows]
                if method == "kNN":
                    assert found == pytest.approx(best, rel=1e-5, abs=1e-5)
                else:
                    recalls.append(sum(each <= best[-1] for each in found) / len(best))
        assert sum(recalls) / len(recalls) >= 0.9, name


def test_recall_samples_every_vector_or_measures_the_one_named(namespace):
    random = Random(1)
    namespace.write(upsert_rows=[document(random, id) for id in range(1500)], schema=SCHEMA, **COSINE)

    def measure(**body):
        reply = send("POST", f"{namespace.v1}/_debug/recall", body | {"include_ground_truth": True}).ok()
        assert reply["avg_recall"] >= 0.9
        return reply["ground_truth"]

    lengths = sorted(len(truth["query_vector"]) for truth in measure(num=12))
    assert lengths == [8] * 4 + [33] * 4 + [64] * 4
    vector = draw(random, "title")
    [truth] = measure(rank_by=["title", "ANN", vector])
    assert truth["nearest_neighbors"] == namespace.query(rank_by=["title", "kNN", vector], top_k=10)["rows"]


def test_columns_base64_copies_and_exclusions_handle_each_vector(namespace):
    columns = {"id": [1, 2], "vector": [[1, 0, 0], [0, 1, 0]], "a": [packed([3, 4]), [5, 6]]}
    namespace.write(upsert_columns=columns, schema={"a": PAIR}, **EUCLIDEAN)
    copy = Namespace()
    copy.write(copy_from_namespace=namespace.name)
    for each in [namespace, copy]:
        assert {name: entry["type"] for name, entry in each.schema().items() if entry.get("ann")} == {
            "vector": "[3]f32",
            "a": "[2]f32",
        }
        query = {"top_k": 1, "exclude_attributes": ["vector"], "vector_encoding": "base64"}
        rows = each.query(rank_by=["a", "ANN", [5, 5]], **query)["rows"]
        assert rows == [{"id": 2, "$dist": 1, "a": packed([5, 6])}]


def test_vectors_are_fixed_at_creation_all_required_and_never_patched(plain):
    row = {"id": 1, "a": [1, 2], "b": [3, 4]}
    plain.write(upsert_rows=[row], schema={"a": PAIR, "b": PAIR}, **COSINE)
    for body, saying in [
        ({"upsert_rows": [{"id": 2, "a": [1, 2]}]}, "the vector `b`"),
        ({"upsert_rows": [row | {"id": 2}, {"id": 3, "a": None, "b": [1, 2]}]}, "the vector `a`"),
        ({"upsert_rows": [row | {"b": [1, 2, 3]}]}, "`b` must have 2 dimensions"),
        ({"patch_rows": [{"id": 1, "b": [1, 2]}]}, "cannot change the vector `b`"),
        ({"schema": {"c": PAIR}}, "cannot add the vector `c`"),
        ({"upsert_rows": [row | {"vector": [1, 2]}]}, "cannot add the vector `vector`"),
    ]:
        plain.try_write(**body).refused(400, saying=saying)
    plain.try_query(rank_by=["b", "ANN", [1]], top_k=1).refused(400, saying="`b` must have 2 dimensions")
    plain.try_query(filters=["b", "Eq", [3, 4]], top_k=1).refused(400, saying="`b`")
    assert [plain.ids(filters=["b", test, None]) for test in ["Eq", "NotEq"]] == [[], [1]]
    assert plain.rows() == [row]


def test_there_are_at_most_eight_vectors_with_one_metric(plain):
    def create(schema, **options):
        return plain.try_write(upsert_rows=[{"id": 1} | dict.fromkeys(schema, [1, 2])], schema=schema, **options)

    create({f"v{n}": PAIR for n in range(9)}, **COSINE).refused(400, saying="at most 8 vectors")
    create({"a": PAIR | {"ann": COSINE}, "b": PAIR | {"ann": EUCLIDEAN}}).refused(400, saying="distance_metric")
    assert not plain.exists()
    create({f"v{n}": PAIR for n in range(8)}, **COSINE).ok()
    assert plain.ids(rank_by=["v7", "ANN", [1, 2]]) == [1]


def test_a_nullable_vector_can_be_added_left_out_patched_and_cleared(namespace):
    namespace.write(upsert_rows=[{"id": id, "text": "filed"} for id in range(4)])
    schema = {"later": PAIR | {"nullable": True}}
    namespace.try_write(schema=schema).refused(saying="distance_metric")
    namespace.write(schema=schema, distance_metric="euclidean_squared")
    assert namespace.schema()["later"]["nullable"] is True and set(namespace.schema()) == {"id", "text", "later"}
    nearest = lambda: [namespace.ids(rank_by=["later", kind, [0, 0]]) for kind in ("ANN", "kNN")]
    assert nearest() == [[], []]

    namespace.write(patch_rows=[{"id": 1, "later": [3, 0]}, {"id": 2, "later": [0, 0]}], upsert_rows=[{"id": 4, "later": [1, 0]}, {"id": 5}])
    assert nearest() == [[2, 4, 1]] * 2
    namespace.write(patch_rows=[{"id": 2, "later": None}, {"id": 1, "text": "kept"}])
    assert nearest() == [[4, 1]] * 2
    assert namespace.ids(filters=["later", "Eq", None]) == [0, 2, 3, 5]
    assert namespace.rows()[:3] == [{"id": 0, "text": "filed"}, {"id": 1, "text": "kept", "later": [3, 0]}, {"id": 2, "text": "filed"}]
    distances = namespace.query(top_k=2, compute_attributes={"far": ["later", "VectorDist", [0, 0]]})["rows"]
    assert [row["far"] for row in distances] == [None, 9]

    namespace.try_write(schema={"later": PAIR | {"nullable": False}}).refused(saying="cannot change")
    namespace.try_write(schema={"text": PAIR | {"nullable": True}}).refused(saying="cannot change the type")
    namespace.try_write(schema={"text": {"nullable": True}}).refused(saying="only for vectors")
    namespace.try_query(top_k=1, filters=["$later", "Eq", True]).refused()


def test_null_vectors_count_towards_the_backlog(namespace):
    schema = {"wide": {"type": "[10000]f32", "ann": True, "nullable": True}}
    namespace.write(upsert_rows=[{"id": 0}], schema=schema, distance_metric="cosine_distance")
    namespace.try_write(upsert_columns={"id": list(range(20_000))}).refused(413)


def test_one_bare_vector_is_a_column_of_one(plain):
    plain.write(upsert_columns={"id": [1], "vector": [-1, 0]}, **EUCLIDEAN)
    plain.write(upsert_columns={"vector": packed([2, 3]), "id": [2]})
    assert plain.rows() == [{"id": 1, "vector": [-1, 0]}, {"id": 2, "vector": [2, 3]}]
    plain.try_write(upsert_columns={"id": [3, 4], "vector": [-1, 0]}).refused(400, saying="has 1 values")
    for mixed in [[1, [1, 0]], [[1, 0], 1], [1, "0"], [1, None]]:
        plain.try_write(upsert_columns={"id": [3], "vector": mixed}).refused(400, saying="`vector`")
