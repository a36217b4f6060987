# An overflow under `Saturate` or `Decay` gave a wrong score with a 200

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the engine and of imports
- **Test:** `a_sum_or_a_score_that_overflows_is_refused`, `a_maximum_hides_no_negative_overflow_that_may_have_come_back` and `an_offset_skips_no_row_for_its_unknown_score` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

With products beyond 1.8e308, a row whose true score was 0 got 1 and came first.

## Cause

A curve was taken of the greatest float in the overflow's place, and forgot the overflow.

## Fix

A curve of an overflow is one too, so the query gets a 400, unless the value is surely beyond the greatest float and the curve is flat there.

Any overflow that may have come back ranks first, a negative one too, which `Max` with 0 used to hide. A query whose score has a shape that
allows one, and that has an `offset`, also has its first row sought and checked, in the same snapshot.

## Cost

Such a query is searched twice. That takes a sum that can overflow under no curve, or a curve or a weight below 1 around a weighted attribute.
During an upgrade it can fail if older nodes hold some of its namespaces or segments.

## Attempts to break it

At first every such curve was refused. A tester found that its row then ranked first, which shifted pages by `offset` that had been right (overflowed_decay_shifts_page).

The next fix searched from the first row, and dropped the skipped ones afterwards. A tester found that it then read all their attributes, so a deep page of large rows got a 413 (deep_page_fetches_skipped_rows).
