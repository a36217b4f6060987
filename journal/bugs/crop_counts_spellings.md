# `max_chars` takes the spellings of one word for different matches

- **Status:** open
- **Harm:** broken promise
- **Found by:** a tester of earlier reports
- **Test:** `a_crop_counts_the_spellings_of_a_word_once` in `crates/freshet/tests/cluster/text_edges.rs`
- **Left:** all of it

## How it showed

For `rent arrears` it showed `RENT: Rent means base rent`, and cut away `rent is in arrears`.

## Cause

By the tester's reading, `best_run` tells words apart by their stored bytes.

## Fix

None has been tried.
