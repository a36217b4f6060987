# `freshet import` stored an empty array as null if the row that showed its type was replaced

- **Status:** fixed
- **Harm:** lost data
- **Test:** `an_empty_array_is_kept_though_the_row_that_showed_its_type_is_replaced` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

`{"id":1,"t":["a"]}` and then `{"id":1,"t":[]}` imported with success, and left a row without `t`. The case now passes.

## Cause

The import counted on the first row to give `t` a type, but a batch holds only the last row of an id. By reading, a batch that is split after a 413 could part the two as well.

## Fix

Once a column of arrays has an empty one, the import declares the type that it has seen.

## Cost

None.

## Attempts to break it

On a release build of `0adb3183`, an empty array was kept before arrays of strings, booleans, floats, and integers followed by floats, with spaces inside the brackets, and with a `--schema` that gave only options or another type.
An undeclared array of an integer above 2^63 failed the import, with and without an empty one.
