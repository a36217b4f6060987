# A query that was restarted waited for a second proof, and most queries with highlights were restarted

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_query_that_is_restarted_waits_for_no_second_proof` in `testing/simulation/tests/scenarios/roll_calls.rs`

## How it showed

Without a lease, a warm query was to wait for one read of the bucket at most. Of 57 hybrid queries with highlights, 51-55 waited for two, and their median was 329-339 ms.
On 480,000 rows, 2.2% of plain vector queries did too, which set the p99 at 332 ms.

## Cause

A search that outruns 4 ms on a network thread is begun again on a slower lane, and that began its proof again too.
Searches whose cost cannot be foreseen were to be kept off those threads by a forecast of 1 ms. But the limit for brief searches had since been raised from 0.5 to 2 ms, in another crate.

## Fix

An owner's query draws its ticket once, when it comes, and the ticket serves every restart. The forecast is 3 ms, and the build fails unless it exceeds the limit.
A follower's restarted query still asks its owner again, which with sponsors takes two hops between peers.
