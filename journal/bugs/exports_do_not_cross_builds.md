# An older export of an empty namespace was refused

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of upgrades
- **Test:** `an_older_export_of_no_rows_is_imported` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

The import said that its one line might be a whole table from pandas. The tester also saw that an older import refuses a new export, for its `$export` marks. That is meant, and the new tool imports into older nodes.

## Cause

The check from [import_misreads](import_misreads.md) took a lone schema line for such a table.

## Fix

It passes over a schema line.
