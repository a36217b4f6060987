# A score could not tell apart integers above 2^53 that round to one float

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `the_distance_between_long_integers_is_exact` and `a_score_tells_apart_integers_that_round_to_one_float` in `crates/search/tests/search/text/attributes.rs`

## How it showed

By reading, and then in tests. `Dist` rounded both of its sides before it subtracted, so a `Decay` over times in nanoseconds could miss the nearest row. That case now passes.
`["Attribute", "n"]` put a row with 2^60 before one with 2^60 + 1, if its id was lower. That passes too, as do products, sums, maxima and curves of it.

## Cause

A score is a 64-bit float, and equal scores go to the lower id.

## Fix

A score reads each value, and the origin of a `Dist`, as a `Number`: the nearest float and what that lacks. A value of 2^53 or more stays such a pair through sums, products and maxima, as a
[`Worth`](../../crates/model/src/worth.rs), and rows are ranked by the pair. A curve is still worked out in floats, and rows that it gives one height are ranked by the long value under it.
Only `$dist` is rounded. Scores that have no such value are plain floats, and tie as before.

## Cost

A ranking by long values takes 24 more bytes for each row of each segment that has one. Two rows can show one `$dist` and not be in order of id.

## Attempts to break it

Someone else sent a real node over 8,000 random expressions, with weights and midpoints from 1e-300 to 1e300, over floats and integers at their limits. Each was asked at several depths, of a segment and of a tail, and inside a fused query.
None caused a panic or a `$dist` that is not a number. One of them, and one of four orders that were checked against exact fractions, showed [long_scores_at_extremes](long_scores_at_extremes.md).
Two more differ from exact fractions only among rows that show one `$dist`, and were left. Distances of 0 and 1 tie under a midpoint of 1e30, as they do in floats.
And where a steep `Decay` underflows to 0, nulls come before long values. Making those tie was tried and dropped, since it lost the order of the long values.

[The search for deadly requests](../deadly-requests.md) found that the wider scores made [ties fill a node](ties_fill_memory.md). They also had [a ranking by times in nanoseconds refused](long_scores_refused.md).
