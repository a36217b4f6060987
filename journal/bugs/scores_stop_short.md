# Scores stopped at 1e300, so the greatest floats tied and came in the order of their ids

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `every_float_keeps_its_value_and_no_overflow_gives_nan` in `crates/model/src/worth.rs`

## How it showed

On a real node, a ranking by `Attribute` gave rows that hold 1e301, 1e305 and the greatest float one `$dist`, 1e300. Random queries had met that limit before, and no document for users named it.

## Cause

Every part of a score was cut to 1e300, so that no sum of parts could overflow.

## Fix

Each sum and product stops at the greatest float by itself, so nothing is cut that a float can hold. The test fails without the fix, and the case now passes.

## Cost

One comparison for each sum and product.

## Attempts to break it

For its author, about 3,500 random expressions over floats and weights at their limits gave finite, ordered scores, which were the same at three depths and in a segment and a tail.
By reading, the weights around a part that reads several attributes, or none, still come to 1e200 at most.

On a real node, someone else ran 443 random expressions over floats, weights and midpoints at their limits. Each gave finite, ordered scores, and the same rows at top 5 and 300, indexed and not. The scores were not compared with exact arithmetic.
