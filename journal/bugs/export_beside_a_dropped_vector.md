# An export succeeded across the drop of a vector, and could not be imported

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `an_export_fails_across_a_restore_or_the_drop_of_a_vector` in `crates/freshet/tests/cluster/import_whole.rs`

## How it showed

An independent tester who followed the manual dropped an old vector during an export. The import stopped at the first row without it.

## Cause

An export let any attribute go, and an import drops nothing.

## Fix

The export fails. With `--to`, the next run begins that file again, as it now does after a change of type.

The test was written with the fix, and was not seen to fail without it.
