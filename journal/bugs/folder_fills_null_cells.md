# An import filled a CSV file's empty cells from the name of its folder

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients and imports
- **Test:** `a_folder_fills_no_empty_cell_of_a_column_that_the_file_has` in `crates/freshet/tests/cluster/import_whole.rs`

## How it showed

A file in `status=raw/` had its own column `status`. A row in which that was empty was stored with `raw`, and the status was 0. With a column of numbers, or under a plain folder, the import failed. `f7ab0146` stored null for a file that was named directly.

## Cause

A row of CSV has no entry for a null, so [a folder's value](named_partitions_lose_their_column.md) took the column for missing.

## Fix

A folder gives nothing for a name in the file's header. The test was seen to fail without that. Parquet and JSON keep their nulls, and a JSON row that lacks the name still gets the folder's value.

## Cost

Each CSV file's header is read once more.
