# A listing with sizes left out rows that had just been indexed

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** a test of real processes that failed once under load
- **Test:** `a_listing_counts_the_rows_that_are_folded_or_released_after_it_has_read_their_head` in `testing/simulation/tests/scenarios/erasure.rs`

## How it showed

`include=usage` gave a `stored_bytes` of 0 for a namespace with rows.

## Cause

It added the segments of the head that it had read to the tail that the owner had a moment later. Rows that were folded in between were in neither.
If the namespace was released in between, every figure came from the older head.

## Fix

The owner also gives the size of its segments, from the same snapshot. Where it gives no size, the head is read again, which costs a round trip.
An owner of an older build does not give that size, so the race remains during an upgrade.
