# Extreme weights and constants, and flat curves, put rows out of order

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_weight_or_a_constant_counts_in_full_beside_several_attributes` and `a_flat_curve_orders_values_that_are_far_from_its_midpoint` in `crates/search/tests/search/text/attributes.rs`

## How it showed

On a real node, `Max` of 1e250 and two attributes gave scores of 1e200. A thousand times the sum of 1e308 and -5e307 gave 0. A weight of 1e300 around ones of 1e-300 returned no rows.
A `Decay` with the exponent 0.01 gave 0 to all values far above its midpoint. Of 1,366 random expressions over extreme numbers, 86 differed from exact arithmetic.

## Cause

Weights are multiplied into a score's leaves, so that rows can be ruled out early, and their product was cut to 1e200. Weighted leaves of opposite signs could each overflow before they cancelled.
A curve took the root of a ratio that had already overflowed or underflowed.

## Fix

Such a product is worked out where it stands. A curve takes the roots first if the ratio is out of range.
Both tests fail without this, and the four cases now pass. Two of the 1,366 expressions still differ, each because a float drops a tiny term from a sum whose other terms then cancel.

## Cost

A score with a weight beyond 1e200 or below 1e-200 is worked out for every matching row, as one with a curve over several parts is.

## Attempts to break it

Someone else ran 1,499 random scores on a real node, with BM25, filters, curves and weights from 5e-324 to the greatest float. Every score was finite and in order, and the same indexed or not. The best three rows were always the first three of all.
