# A cursor ended after one page for a query of zeros

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_cursor_reaches_every_row_from_a_query_of_zeros` and `a_cursor_reaches_the_few_rows_that_are_too_far_for_codes` in `crates/search/tests/search/cursor.rs`

## How it showed

An independent tester of searches paged through `ANN` under cosine, and got 100 of 6,000 indexed rows. With a few rows near 1e18, pages lacked 20 rows of 5,000.

## Cause

A later page passes over the rows whose codes put them nearer than the cursor. But the distance between two coded points is too small if the query is zero under cosine, or if a point was clamped.

## Fix

`Frame::keeps_distances` says when the codes can be believed. Otherwise the page scans that segment's vectors.

The second test passed at first without the fix, since no page ended among the far rows. Its page size was changed so that one does, and it was not run again without the fix.

## Cost

Such pages cost as much as `kNN`.
