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

On the 757,245 paragraphs of `benchmarks/against_tantivy.py`, in one run each on an overloaded machine, the median of 1-3 words went from 0.66 to 0.30 ms, and that of headings from 1.04 to 0.39.
Beside the second run, tantivy took 0.57 and 0.34. Phrases did not gain: 0.48 ms against its 0.23.
