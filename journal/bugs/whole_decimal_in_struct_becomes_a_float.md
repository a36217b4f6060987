# A whole decimal in a struct became a float

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of imports and exports
- **Test:** `a_declared_column_is_not_flattened_and_keeps_its_digits` in `crates/freshet/tests/cluster/import_nested.rs`

## How it showed

A decimal(38, 0) in a Parquet struct was stored as `4.0`, so a path of the type `int` was null. One of 17 digits was refused.

## Cause

The leaves of a `json` value were converted as those of a column of floats are.

## Fix

Inside `json`, a decimal keeps its own digits. The value is now walked beside its type, so a time in nanoseconds, which
had its whole column refused, is kept there too. A column that Parquet itself marks as JSON becomes `json`, and not `string`.

## Cost

To go on importing such a column as text, declare it `string`.
