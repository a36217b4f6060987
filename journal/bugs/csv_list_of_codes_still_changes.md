# A CSV list of codes such as `[008.45]` or `[12E3]` became floats

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the engine and of imports
- **Test:** `a_list_of_codes_with_zeros_signs_or_letters_is_not_taken_for_floats` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

DuckDB's list of strings `[008.45]` became `[8.45]`, with status 0.

## Cause

[The earlier fix](csv_list_of_codes_becomes_floats.md) looked only for a last zero.

## Fix

A leading zero, a plus, or an exponent that no writer of floats would give stops the import too. `[555 1234]` is still two numbers, since NumPy writes those same bytes for them.
