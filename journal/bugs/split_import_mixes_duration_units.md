# With `--namespace-column`, two imports still mixed the units of a duration

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of fixes
- **Test:** `a_split_import_mixes_no_units_either` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

One hour became 3600 and then 3600000, with status 0.

## Cause

The files were checked before their namespaces were known.

## Fix

They are opened once more afterwards.
