# A follower that was cut off left out the nearest row, if its distance was tiny

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_row_in_doubt_is_ranked_by_its_distance_however_tiny_or_huge` in `crates/search/tests/search/cursor.rs`

## How it showed

An independent tester of commits wrote `[1, 1e-20]`, and asked a follower that could not reach its owner for `[1, 0]`. It answered without that row.

## Cause

`Measure` derived its order, so every 64-bit distance ranked after every 32-bit one. A distance below 1.2e-38 has 64 bits. The entry in doubt therefore passed for harmless.

## Fix

`Measure` has no order, and the judgement compares its values. The compiler found no other use of that order.
