"""Ids, types, vectors and the schema."""

import math
import base64
import struct
import uuid

import pytest
from wire import COSINE, EUCLIDEAN, packed, send

UUID = "0B1E5C7A-0000-4000-8000-00000000ABCD"


@pytest.mark.parametrize(
    "schema, ids, wrong",
    [
        ({}, [0, 255, 256, 2**53 + 1, 2**63, 2**64 - 1], ["1", -1, 2**64, 1.5, None, True]),
        ({}, ["\0", "10", "9", "Z", "a", "a\0", "é" * 32, "\uffff", "😀"], [1, "", "é" * 256 + "a"]),
        ({"id": "uuid"}, [str(uuid.UUID(int=n)) for n in (0, 255, 2**64, 2**128 - 1)], [1, "a"]),
    ],
    ids=["uint", "string", "uuid"],
)
def test_ids_are_exact_ordered_and_of_one_type(namespace, schema, ids, wrong):
    namespace.write(upsert_rows=[{"id": id} for id in reversed(ids)], schema=schema)
    for id in wrong:
        namespace.try_write(upsert_rows=[{"id": id}]).refused()
        namespace.try_write(deletes=[id]).refused()
    assert namespace.ids() == ids
    assert namespace.ids(rank_by=["id", "desc"]) == ids[::-1]
    for index, id in enumerate(ids):
        assert namespace.ids(filters=["id", "Gt", id]) == ids[index + 1 :]


def test_a_uuid_is_one_id_in_either_case(namespace):
    namespace.write(upsert_rows=[{"id": UUID, "n": 1}], schema={"id": "uuid"})
    namespace.write(patch_rows=[{"id": UUID.lower(), "n": 2}])
    assert namespace.rows(filters=["id", "Eq", UUID]) == [{"id": UUID.lower(), "n": 2}]
    namespace.try_write(deletes=[UUID, UUID.lower()]).refused(400)


def test_every_type_comes_back_in_its_canonical_form(namespace):
    values = {
        "string": ('\0"é😀\n', '\0"é😀\n'),
        "bool": (False, False),
        "int": (-(2**63), -(2**63)),
        "uint": (2**64 - 1, 2**64 - 1),
        "float": (0.1 + 0.2, 0.1 + 0.2),
        "uuid": (UUID, UUID.lower()),
        "datetime": ("2024-03-02T01:00:00.1239+01:00", "2024-03-02T00:00:00.123900000Z"),
    }
    values |= {f"[]{name}": ([given] * 2, [stored] * 2) for name, (given, stored) in values.items()}
    empty = {"id": 2} | {name: [] for name in values if name.startswith("[]")}
    nulls = {"id": 3} | {name: None for name in values}
    full = {"id": 1} | {name: given for name, (given, _) in values.items()}
    namespace.write(upsert_rows=[full, empty, nulls], schema={name: name for name in values})
    expected = {"id": 1} | {name: stored for name, (_, stored) in values.items()}
    assert namespace.rows() == [expected, empty, {"id": 3}]
    assert {name: entry["type"] for name, entry in namespace.schema().items()} == {"id": "uint"} | {
        name: name for name in values
    }


def test_types_are_inferred_from_the_first_value(namespace):
    namespace.write(upsert_rows=[{"id": 1, "n": 1, "f": 1, "late": None, "list": []}, {"id": 2, "f": 1.0}])
    assert {name: entry["type"] for name, entry in namespace.schema().items()} == {
        "id": "uint",
        "n": "int",
        "f": "float",
        "list": "[]unknown",
    }
    namespace.try_query(top_k=1, filters=["late", "Eq", None]).refused(saying="attribute not found")
    namespace.write(upsert_rows=[{"id": 3, "f": 7, "late": "x", "list": ["a"]}])
    assert namespace.ids(filters=["late", "Eq", None]) == [1, 2]
    assert namespace.ids(filters=["list", "NotContains", "a"]) == [1, 2]
    assert namespace.ids(rank_by=["late", "desc"]) == [3, 1, 2]
    for bad in [{"n": "1"}, {"n": 2**63}, {"late": 1}, {"list": "a"}, {"list": ["a", None]}, {"late": {}}]:
        namespace.try_write(upsert_rows=[{"id": 4, **bad}]).refused(saying=next(iter(bad)))


def test_attribute_names(plain):
    plain.write(upsert_rows=[{"id": 1, "a" * 128: 1, 'é "$.': 2}])
    assert plain.rows() == [{"id": 1, "a" * 128: 1, 'é "$.': 2}]
    for name in ["a" * 129, "é" * 65, "$dist"]:
        plain.try_write(upsert_rows=[{"id": 1, name: 1}]).refused()


@pytest.mark.parametrize("name", ["vector", "embedding"])
def test_f32_vectors_are_bit_exact_in_both_encodings(namespace, name):
    vectors = [[0.7, -0.0, 3.0], [1e-45, 3.4028235e38, -1.1754944e-38], [0.0, 0.0, 0.0]]
    schema = {name: {"type": "[3]f32", "ann": True}}
    rows = [{"id": 0, name: vectors[0]}, {"id": 1, name: packed(vectors[1])}, {"id": 2, name: [0, 0, 0]}]
    namespace.write(upsert_rows=rows, schema=schema, **COSINE)
    assert [row[name] for row in namespace.rows()] == vectors
    assert [row[name] for row in namespace.rows(vector_encoding="base64")] == list(map(packed, vectors))
    rows = namespace.rows(rank_by=[name, "ANN", packed([0, 5, 0])])
    assert [(row["id"], round(row["$dist"], 4)) for row in rows] == [(1, 0), (0, 1), (2, 1)]


def test_f16_vectors_are_rounded_when_written(namespace):
    schema = {"vector": {"type": "[2]f16", "ann": True}}
    namespace.write(upsert_rows=[{"id": 1, "vector": packed([0.1, 2049])}], schema=schema, **EUCLIDEAN)
    [row] = namespace.rows(rank_by=["vector", "kNN", [0.1, 2049]], vector_encoding="base64")
    assert base64.b64decode(row["vector"]) == struct.pack("<2e", 0.1, 2049)
    assert row["$dist"] == pytest.approx(1)
    namespace.try_write(upsert_rows=[{"id": 2, "vector": [1, 70000]}]).refused()


def test_bad_vectors_are_refused_in_writes_and_queries(plain):
    plain.write(upsert_rows=[{"id": 1, "vector": [1, 2]}], **COSINE)
    numbers = [[1], [1, 2, 3], [], [1, None], [1, 1e39], [1, "2"], None]
    for vector in [*numbers, "", "!", "AAAAAAAAAA==", packed([1, math.nan]), packed([1, math.inf])]:
        plain.try_write(upsert_rows=[{"id": 2, "vector": vector}]).refused(saying="vector")
        plain.try_query(top_k=1, rank_by=["vector", "ANN", vector]).refused(saying="vector")
    plain.try_write(upsert_rows=[{"id": 2}]).refused(saying="vector")
    assert plain.ids() == [1]


def test_the_first_write_fixes_the_vector_and_its_metric(plain):
    row = {"id": 1, "vector": [1]}
    plain.try_write(upsert_rows=[row]).refused(saying="distance_metric")
    plain.try_write(upsert_rows=[row], schema={"vector": "[1]f32"}, **COSINE).refused(saying="ann")
    plain.write(upsert_rows=[row], **COSINE)
    plain.write(upsert_rows=[row])
    plain.try_write(upsert_rows=[row], **EUCLIDEAN).refused(saying="distance_metric")
    plain.try_query(top_k=1, **EUCLIDEAN).refused(saying="distance_metric")
    assert plain.ids(**COSINE) == [1]
    plain.delete()
    plain.write(upsert_rows=[{"id": 1}])
    plain.try_write(upsert_rows=[row], **COSINE).refused(saying="vector")
    plain.try_query(top_k=1, rank_by=["vector", "ANN", [1]]).refused(saying="vector")


def test_filterable_changes_with_effect_at_once(namespace):
    rows = [{"id": id, "n": -id, "text": f"t{id}"} for id in range(300)]
    schema = {"n": {"type": "int", "filterable": False}, "text": {"type": "string", "full_text_search": True}}
    for _ in range(2):
        namespace.write(upsert_rows=rows, schema=schema)
    text = namespace.schema()["text"]
    assert text["filterable"] is False and text["full_text_search"]["tokenizer"] == "word_v4"
    assert namespace.rows() == rows
    namespace.try_query(top_k=1, filters=["n", "Eq", 0]).refused()
    namespace.try_query(top_k=1, rank_by=["text", "asc"]).refused()
    namespace.try_write(delete_by_filter=["n", "Eq", 0]).refused()

    updated = send("POST", f"{namespace.v1}/schema", {"n": {"type": "int", "filterable": True}}).ok()
    assert updated == namespace.schema() and updated["n"]["filterable"]
    assert namespace.ids(filters=["n", "Gt", -3], rank_by=["n", "asc"]) == [2, 1, 0]
    namespace.write(schema={"n": {"type": "int", "filterable": False}, "new": "datetime"})
    namespace.try_query(top_k=1, filters=["n", "Eq", 0]).refused()
    assert namespace.count(filters=["new", "Eq", None]) == 300
    send("POST", f"{namespace.v1}/schema", {"n": "uint"}).refused()


def test_the_largest_supported_sizes(namespace):
    vector = [(index % 7) / 8 for index in range(10_752)]
    row = {"id": 1, "vector": vector, "large": "x" * (8 << 20), "key": "k" * 4096}
    row |= {f"a{index}": index for index in range(1022)}
    schema = {"large": {"type": "string", "filterable": False}}
    namespace.write(
        upsert_rows=[row, {"id": 2, "vector": vector, "key": "k" * 4095}], schema=schema, **COSINE
    )
    [found] = namespace.rows(rank_by=["vector", "ANN", vector], filters=["key", "Eq", row["key"]])
    assert found.pop("$dist") < 1e-4
    same = found == row  # Kept from pytest, which would take minutes to show a difference.
    assert same
