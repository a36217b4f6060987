# A sum or a score that overflowed was shown as the greatest float

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** a tester of known issues
- **Test:** `a_sum_or_a_score_that_overflows_is_refused` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

The sum of two values near 1e308 was 1.797e308, with a 200. Rows whose scores overflowed tied, and came in order of id.

## Cause

Both were cut on purpose, since JSON has no infinity.

## Fix

`QueryRequest::check_range` refuses such an answer with a 400. A part of a score that has overflowed now stays at its bound through later sums and products, so that a small weight cannot hide it.
