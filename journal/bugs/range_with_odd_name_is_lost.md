# A Parquet import lost a range whose name was a number, or a column's

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the fixes to search and imports
- **Test:** `a_range_is_a_column_though_its_name_is_a_number_or_another_columns` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

After `read_csv(header=None).set_index(0)`, no imported row had the evenly spaced index, and the status was 0. The same went for an index `page` beside a column `page` with other values.

## Cause

[Such a range](import_loses_range_index.md) was passed over if its name was no string, and was taken for a copy of the column of its name.

## Fix

It gets the name that pandas gives an uneven index: the number as text, or `__index_level_N__`. The test was seen to fail without that.

## Cost

After `set_index(..., drop=False)`, the rows have that further attribute, as they always had for an uneven index.

## Attempts to break it

An independent tester dropped such a column, and its values came back under that other name (dropped_column_returns_as_index_level). A dropped name now drops both, which `a_dropped_column_does_not_come_back_as_the_range_of_its_name` shows.
