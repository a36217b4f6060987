# A Delta table's deleted rows were imported

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `the_files_of_a_delta_table_are_refused` in `crates/freshet/tests/cluster/import_whole.rs`

## How it showed

An independent tester who tried other systems' bugs imported a table's folder, and a deleted row came back.

## Cause

`_delta_log` was passed over as a marker, and superseded files were read.

## Fix

Parquet files are refused if a folder of their path has `_delta_log` or `.hoodie`. An Iceberg table is not recognised.

The test was written with the fix, and was not seen to fail without it.
