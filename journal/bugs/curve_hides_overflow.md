# An overflow under `Saturate` or `Decay` gave a wrong score with a 200

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the engine and of imports
- **Test:** `a_sum_or_a_score_that_overflows_is_refused` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

With products beyond 1.8e308, a row whose true score was 0 got 1 and came first.

## Cause

A curve was taken of the greatest float in the overflow's place, and forgot the overflow.

## Fix

A curve of an overflow is one too, so the query gets a 400. That also refuses the curves that would have come out right, at 0 or 1.
