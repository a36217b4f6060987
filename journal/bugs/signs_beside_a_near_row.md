# Signs ruled out too many rows when the nearest row was far nearer than the rest

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `recall_holds_beside_one_near_row_when_the_others_are_almost_equally_far` in `crates/vector/src/tests/rotation.rs`

## How it showed

It was found by reading. The test's queries are stored vectors that lie far from all the others, and had a recall of 0.97 with every cluster scored. They now have 1.0.

## Cause

Signs were allowed half of their typical error, which counted on the doubling that an answer's first row brings. A first row at distance zero brings none.

## Fix

Signs are always allowed at least as many deviations as codes. They have since been [removed](paging.md).

## Cost

Such queries score more codes.

## Attempts to break it

With more rows, and queries that are almost equally far from them all, recall fell to 0.835 by another route: [lucky_estimates](lucky_estimates.md), which is fixed. This bug has no script.
