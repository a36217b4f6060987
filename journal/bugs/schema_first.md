# A first write of only a schema was acknowledged and thrown away

- **Status:** fixed
- **Harm:** lost data
- **Test:** `test_a_schema_that_comes_before_any_row_holds_or_is_refused` in `tests/clients/conformance/test_nothing_lost.py`

## How it showed

A review declared `signed` as a `datetime` in a new namespace, and got a 200. The rows that followed made it a `string` for good, so a delete of older rows took a newer one.

## Cause

Only upserts and `create_namespace` created a namespace. The reference said so.

## Fix

A write that declares anything creates the namespace too. It is refused if it leaves open the type of the id, or gives a metric and no vector, since no later write can settle those. See [the options](../nothing-lost.md).
