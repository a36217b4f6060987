# `max_chars` takes the spellings of one word for different matches

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** a tester of earlier reports
- **Test:** `a_crop_counts_the_spellings_of_a_word_once` in `crates/freshet/tests/cluster/text_edges.rs`

## How it showed

For `rent arrears` it showed `RENT: Rent means base rent`, and cut away `rent is in arrears`.

## Cause

`best_run` told words apart by their stored bytes.

## Fix

It tells them apart by their tokens.
