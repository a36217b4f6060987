# A fusion's sums were rounded to 32 bits, so with a large constant its rows came in the order of their ids

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_fusion_orders_rows_by_their_sums_whatever_its_constant_and_weights` and `equal_sums_of_a_fusion_tie_although_floats_would_part_them` in `crates/api/tests/wire/replies.rs`

## How it showed

Fusions on a real node were compared with exact fractions. With a `rank_constant` of 100,000,000, all 20 rows were out of place. With `weights` of 1e41 or 1e-44, 19 were, and `$dist` was the greatest `f32` or 0.
Five fusions with ordinary options, of up to 3,000 rows, were right.

## Cause

The same as that of [score_rounding](score_rounding.md), whose fix did not reach fusion.

## Fix

Sums are ranked and returned in 64 bits. Those that differ by no more than their rounding are taken to be equal, and go by id. A constant over a billion, or a weight outside 1e-300 to 1e300, gets a 400.
The first test fails without the fix. The second passed before too, and guards the ties. With the fix, every fusion of the case agrees with the fractions or is refused.

## Cost

A fused `$dist` has up to 17 digits.

## Attempts to break it

Someone else compared 200 random fusions of 2 to 16 lists with exact fractions, with constants up to a billion and weights at both limits. No row came before one whose sum was greater by over 2e-14 of it, and a page of each agreed with the whole list.
