# A score could not tell apart integers above 2^53 that round to one float

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `the_distance_between_long_integers_is_exact` in `crates/search/tests/search/text/attributes.rs`
- **Left:** A score above 2^53 is itself rounded, so under a plain `Attribute`, times in nanoseconds up to 256 ns apart can come in the order of their ids. A sort key or a `Dist` orders them exactly. `a_score_tells_apart_integers_that_round_to_one_float` is expected to fail.

## How it showed

By reading, and then in tests. `Dist` rounded both of its sides before it subtracted, so a `Decay` over times in nanoseconds could miss the nearest row. That case now passes.
`["Attribute", "n"]` puts a row with 2^60 before one with 2^60 + 1, if its id is lower. It still does.

## Cause

A score is a 64-bit float, and equal scores go to the lower id.

## Fix

A score reads each value, and the origin of a `Dist`, as a `Number`: the nearest float and what that lacks. Only the distance is rounded.

## Cost

An addition or two for each value that `Dist` reads.

## What failed

No code was tried for the rest. Breaking ties by the exact value is right only for a score that rises with one attribute, and would give rows of one `$dist` another order than is documented.
A real fix needs wider numbers from the columns to the reply.
