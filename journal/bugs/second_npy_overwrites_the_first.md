# A second `.npy` file replaced the rows of the first

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_second_npy_file_must_say_where_its_ids_start` in `crates/freshet/tests/cluster/import_whole.rs`

## How it showed

An independent tester who followed the manual imported two days' files, and only the second day's rows were left.

## Cause

Rows were numbered from 0, whatever the namespace held.

## Fix

A namespace that has rows needs `--first-id`, unless `--skip` goes on with a failed import. That holds under `--namespace-column` too.

The test was written with the fix, and was not seen to fail without it.
