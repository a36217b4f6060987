# A score cannot tell apart integers above 2^53 that round to one float

- **Status:** open
- **Harm:** wrong answer
- **Test:** `a_score_tells_apart_integers_that_round_to_one_float` in `crates/search/tests/search/text/attributes.rs`
- **Left:** In a score, `int` and `uint` values above 2^53 are rounded, so times in nanoseconds up to 256 ns apart can come in the order of their ids. A sort key orders them exactly. `a_score_tells_apart_integers_that_round_to_one_float` is expected to fail.

## How it showed

`["Attribute", "n"]` puts a row with 2^60 before one with 2^60 + 1, if its id is lower. It still does.

## Cause

A score is a 64-bit float, and equal scores go to the lower id. `Dist` rounds both of its sides too, before it subtracts.

## Fix

None.

## Cost

None.

## What failed

No code was tried. Breaking ties by the exact value is right only for a score that rises with one attribute, and would give rows of one `$dist` another order than is documented.
A refusal would turn away every `Decay` over times in nanoseconds. A real fix needs wider numbers from the columns to the reply.
