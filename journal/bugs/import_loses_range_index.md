# A Parquet import lost a column that pandas kept as a range

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the engine and of imports
- **Test:** `an_index_that_pandas_stores_as_a_range_is_a_column` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

After `set_index("bates").to_parquet(...)`, the numbers 4101, 4102 and 4103 were in no imported row, and the status was 0.

## Cause

pandas stores an evenly spaced index only as a start, a stop and a step, in a note of its own in the footer.

## Fix

A range that has a name, and as many values as the file has rows, is a column. It costs one parse of that note.

## Attempts to break it

A tester sorted such a table with pyarrow, which keeps the note, and the ids were then of other rows. pandas reads that file in the same way, and nothing in it shows the sorting. With `partition_cols`, pandas itself does not save which row had which value.
