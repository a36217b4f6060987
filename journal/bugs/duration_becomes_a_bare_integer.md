# An import made a Parquet duration a bare integer

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of imports and exports
- **Test:** `a_duration_is_not_added_to_numbers_of_an_unknown_unit` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

An hour became 3600 or 3600000000000, by the file's unit, and nothing said so.

## Cause

No attribute keeps a unit. The import refused only a second file, whose unit might differ.

## Fix

It names the unit and stops, unless `--schema` declares the column.

## Cost

Such an import needs that flag now.
