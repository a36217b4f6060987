# Periods of pandas were imported as bare counts, even in different units

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the engine and of imports
- **Test:** `a_period_of_pandas_is_no_number_unless_it_is_declared` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

The month `1988-01` and the quarter `2024Q1` both became 216, with status 0.

## Cause

A period is a plain integer in Parquet, and only durations were checked for a unit.

## Fix

A column that pandas' note calls a period stops the import, unless it is declared or dropped.
