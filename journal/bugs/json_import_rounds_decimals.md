# An import of JSON rounded long decimals silently

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the engine and of imports
- **Test:** `a_long_decimal_is_refused_unless_it_has_a_floats_own_digits` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

DuckDB's `1.000000000000000001` became `1.0`, with status 0. So it did in a list in CSV.

## Cause

Only numbers with no point were checked.

## Fix

One check takes both. A number of over 17 digits stops the import, unless they are the nearest float's own, as NumPy's `%.18e` writes them. Up to 17 digits pass, since writers differ in which of them they give for one float.

## Attempts to break it

The first fix refused floats that pandas writes with 15 decimals, whose last digit can be off by one (json_import_refuses_pandas_floats). A tester found that, and that `1e-400` became 0. Both are mended.
