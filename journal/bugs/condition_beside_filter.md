# A delete or patch by filter ignored the condition beside it, and changed rows that were on hold

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_condition_that_only_a_filter_could_obey_is_refused` in `crates/api/tests/wire/writes.rs`

## How it showed

`{"delete_by_filter": ["matter", "Eq", 7], "delete_condition": ["on_hold", "Eq", false]}` got a 200, and deleted the rows on hold too. It now gets a 400, and the case passes.

## Cause

Conditions are tested only on rows that a write lists by id, as in turbopuffer. Nothing refused one that had no such rows.

## Fix

Beside either by-filter operation, `WriteRequest::new` refuses any of the three conditions whose own list is missing or empty. The message says to join it to the filter with `And`.

A write that has a list, its condition and a by-filter operation is still accepted. The condition is obeyed for the list, and the filter selects by itself. That is what the same request
means to turbopuffer, and what `test_the_parts_of_a_write_run_in_order` and the fault run's workload rely on. docs/api.md and the OpenAPI description now say so.

## Cost

None at run time. A request that turbopuffer accepts is refused.
