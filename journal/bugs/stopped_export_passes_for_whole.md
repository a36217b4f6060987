# An export that was interrupted imported as if it were whole

- **Status:** fixed
- **Harm:** lost data
- **Test:** `an_export_that_lacks_any_line_is_refused_and_an_older_one_is_not` in `crates/freshet/tests/cluster/import_whole.rs`

## How it showed

An independent tester who followed the manual ended an export by a signal. Its file imported with status 0, and had 674 of 5,000 rows.

## Cause

An export marked a failure, and not a success.

## Fix

The first line announces a last one, which counts the rows. Both are schema lines, which readers had to pass over already. Older files announce none, and import as before. An export that is killed at once writes nothing, so a lone empty file is refused too.

The test was written with the fix, and was not seen to fail without it.

## Cost

The rows before the cut are written before the import fails. Older releases cannot import a newer export.
