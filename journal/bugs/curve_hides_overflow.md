# An overflow under `Saturate` or `Decay` gave a wrong score with a 200

- **Status:** partly fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the engine and of imports
- **Test:** `a_sum_or_a_score_that_overflows_is_refused` and `an_offset_skips_no_row_for_its_unknown_score` in `crates/freshet/tests/cluster/value_edges.rs`
- **Left:** Such a row ranks first, and only the rows that are returned are checked. So the first page gets the 400, but a page by `offset` beyond that row is shifted.

## How it showed

With products beyond 1.8e308, a row whose true score was 0 got 1 and came first.

## Cause

A curve was taken of the greatest float in the overflow's place, and forgot the overflow.

## Fix

A curve of an overflow is one too, so the query gets a 400, unless the value is surely beyond the greatest float and the curve is flat there.

## Attempts to break it

At first every such curve was refused. A tester found that its row then ranked first, which shifted pages by `offset` that had been right (overflowed_decay_shifts_page).
