# A sum that only rounded to the greatest score ranked above greater sums that were cut to it

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_lesser_sum_does_not_pass_a_greater_one_that_was_cut` in `crates/model/src/worth.rs`

## How it showed

By attacking [long_scores_at_extremes](long_scores_at_extremes.md) on real processes. Under the sum of an attribute and 1e300, a row that had 2^53 came before one that had 1.7e308.

## Cause

A score was cut to 1e300, [as it no longer is](scores_stop_short.md). A long value that rounded to just that was not cut, and kept its last digits.

## Fix

It is cut too, so all such rows tie, and come in order of id. Its test fails without that, and the same run no longer shows it.

## Cost

None.

## Attempts to break it

The runs against [scores_stop_short](scores_stop_short.md#attempts-to-break-it) had sums at the new limit, and found nothing.
