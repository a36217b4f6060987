# A sum of floats lost its small values if larger ones of two sizes cancelled

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_sum_of_floats_is_rounded_only_once` in `crates/search/tests/search/traps.rs`

## How it showed

On a real node, the `Sum` of 1e100, 1e50, 1, -1e100 and -1e50 was 0. It is now 1.

## Cause

A sum kept one float of what rounding had lost, and that float was rounded too. So the result also depended on the order of the rows, which indexing changes.

## Fix

A sum keeps all its digits, by Shewchuk's method, and is rounded once. The test fails without that.

## Cost

A few more additions for each value, which were not timed. A sum of values of very different sizes allocates, and is charged for that.

## Attempts to break it

Someone else compared 3,000 sums on a real node with exact arithmetic, indexed and not, over values from 1e-320 to the greatest float. All agreed, and those out of range gave the greatest float. The memory of groups was only read: a sum is charged before it grows.
