"""A request is carried out whole, or is refused, or its reply says that it was cut."""

import pytest
from wire import COSINE, send

VECTOR = {"type": "[2]f32", "ann": True}


@pytest.mark.parametrize("rest", [{}, {"upsert_rows": []}, {"deletes": [7]}, {"delete_by_filter": ["id", "Eq", 7]}])
def test_a_schema_that_comes_before_any_row_holds_or_is_refused(plain, rest):
    schema = {"signed": "datetime", "fee": "float"}
    plain.try_write(schema=schema, **rest).refused(400, saying="type of `id`")
    plain.try_write(schema=schema | {"id": "uint"}, **COSINE, **rest).refused(400, saying="its vector")
    plain.write(schema={"signed": {"drop": True}}, **rest)
    assert not plain.exists()
    plain.write(schema=schema | {"id": "uint", "vector": VECTOR}, **COSINE, **rest)
    assert plain.ids() == []
    plain.write(upsert_rows=[{"id": 1, "vector": [1, 0], "signed": "2024-01-01T23:00:00-08:00", "fee": 100}])
    plain.write(delete_by_filter=["signed", "Lt", "2024-01-02T00:00:00Z"], patch_rows=[{"id": 1, "fee": 0.5}])
    assert plain.ids(filters=["fee", "Eq", 0.5]) == [1]
