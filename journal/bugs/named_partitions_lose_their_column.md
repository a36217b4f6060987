# A partition that was named on the command line lost its attribute

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_partition_keeps_its_column_however_it_is_named` in `crates/freshet/tests/cluster/import_whole.rs`

## How it showed

An independent tester who tried other systems' bugs imported `data/*`, and the rows under `matter=12` had no `matter`.

## Cause

Only the folders inside a named one were read.

## Fix

The `name=value` folders that end the named path count too.

The test was written with the fix, and was not seen to fail without it.
