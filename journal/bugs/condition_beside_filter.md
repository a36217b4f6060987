# A delete or patch by filter ignored the condition beside it, and changed rows that were on hold

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_condition_that_a_filter_beside_it_would_ignore_is_refused` in `crates/api/tests/wire/writes.rs`

## How it showed

`{"delete_by_filter": ["matter", "Eq", 7], "delete_condition": ["on_hold", "Eq", false]}` got a 200, and deleted the rows on hold too. It now gets a 400, and the case passes.

## Cause

Conditions are tested only on rows that a write lists by id, as in turbopuffer. Nothing refused one that had no such rows.

## Fix

`WriteRequest::new` refuses `delete_condition` beside `delete_by_filter`, and `patch_condition` beside `patch_by_filter`, whatever else the write lists. Beside either operation it also refuses
any condition whose own list is missing or empty. The message says to join the condition to the filter with `And`, or to send two writes.

## Cost

None at run time. Requests that turbopuffer accepts are refused. One write can no longer hold both a conditional list and a by-filter operation of the same kind, so the fault run and one
conformance test, which sent such writes, had to change.

## What failed

The first fix refused only a condition with no list. With one id in `deletes`, the filter still removed the rows on hold.

## Attempts to break it

Its script passes on a release build. A condition inside `patch_by_filter`, under a misspelt name, repeated as null, or beside an empty `upsert_columns` was refused each time.
