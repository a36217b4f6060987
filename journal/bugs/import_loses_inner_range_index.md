# A Parquet import lost a range that was not the first level of an index

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients and imports
- **Test:** `a_range_is_a_column_at_any_level_of_an_index` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

A table of pandas had an index of `doc` and `page`, and `page` was evenly spaced. No imported row had it, and the status was 0.

## Cause

[The fix for such an index](import_loses_range_index.md) read only the first level in pandas' note.

## Fix

Every level is read. The test was seen to fail without that.

## Cost

None.
