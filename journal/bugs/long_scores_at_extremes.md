# Long scores that overflowed or underflowed could put rows out of order, or out of an answer

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_long_value_that_underflows_is_no_negative_zero` and `a_value_beyond_the_greatest_score_stays_above_other_long_ones_under_a_curve` in `crates/model/src/worth.rs`

## How it showed

On real processes, after the fix of [long_integers_tie](long_integers_tie.md). Under two weights of 1e-300, the top 200 were not the first 200 of the top 400.
A `Saturate` put 1.7e308 after 2^53.

## Cause

A negative long value underflowed to -0, and the best rows are kept by the bits of their scores, where that is the greatest. A value that was cut to the greatest score stopped being long.

## Fix

A long zero is always +0, and a long value that is cut stays long. The same run then found no answer that differed by its depth.

## Cost

None.

## Attempts to break it

Someone else ran 2,500 random scores on real processes, before and after the rows were indexed. They nested sums, maxima, products, distances and both curves, with weights from 5e-324 to 1.7e308, over the extremes of `int`, `uint` and `float`.
Every score was finite, not negative and in order, and no answer differed by its depth, its offset or indexing. A thousand more scores rose with one attribute, and were checked for rows out of that order.
That found [scores_at_the_cap](scores_at_the_cap.md). It also showed that a value under 2^53 is rounded as a float, as documented, so with 1e30 added, or under a weight, it can pass a greater long one that shows the same score.
