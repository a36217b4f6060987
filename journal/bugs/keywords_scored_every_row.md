# A keyword query scored every row until it had found enough

- **Status:** fixed
- **Harm:** lost service
- **Test:** `rows_without_any_term_are_hopeless_from_the_start_unless_zeros_are_wanted` in `crates/search/src/query/scored/best.rs`

## How it showed

Short queries had come to take several times as long as tantivy's. Half of their profile was the exact scoring of single rows, which should be rare.

## Cause

The first threshold is the least positive number. Room for rounding was taken off it, which made it negative. So a row without any of the terms seemed to have a chance, and every row was scored:
at least the first 8,192, and the whole namespace for a word that fewer than `top_k` rows have. No answer was wrong.

## Fix

A positive threshold never lets a bound of zero through.
