# A dropped column stayed in the schema if both a folder and a file had it

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes to search and imports
- **Test:** `a_dropped_column_of_both_a_folder_and_a_file_is_not_declared` in `crates/freshet/tests/cluster/import_whole.rs`

## How it showed

`--drop-column matter` stored no value, but the namespace got the attribute, so a later write of another type got a 400. Since [folders give way to headers](folder_fills_null_cells.md), it also stopped at a file that had no such column.

## Cause

The readers are not told to drop a name that a folder gives, since they would require it of each file. So they declared it.

## Fix

Dropped names are taken out of those declarations, and a folder keeps them. The test was seen to fail without the second; the tester's script shows the first.

## Cost

The column's values are still read and checked.
