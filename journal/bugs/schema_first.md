# A first write of only a schema was acknowledged and thrown away

- **Status:** fixed
- **Harm:** lost data
- **Test:** `test_a_schema_that_comes_before_any_row_holds` in `tests/clients/conformance/test_nothing_lost.py`

## How it showed

A review declared `signed` as a `datetime` in a new namespace, and got a 200. The rows that followed made it a `string` for good, so a delete of older rows took a newer one.

## Cause

Only upserts and `create_namespace` created a namespace. The reference said so.

## Fix

A write that declares anything creates the namespace too. The type of the id, the vectors and their metric can be added until the first upsert, which settles them. See [the options](../nothing-lost.md).
