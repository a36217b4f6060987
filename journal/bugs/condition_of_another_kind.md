# A condition of the wrong kind was ignored

- **Status:** fixed
- **Harm:** lost data
- **Test:** `test_a_condition_of_the_wrong_kind_is_refused` in `tests/clients/conformance/test_nothing_lost.py`

## How it showed

By rereading the reference for [parts of requests that are lost](../nothing-lost.md). `patch_rows` with an `upsert_condition` overwrote a newer version.

## Cause

A condition with no list of its own was refused only beside a by-filter operation.

## Fix

It is also refused beside rows that have no condition of their own. A loader that always sends its lists, empty or not, or all its conditions, is not affected.
