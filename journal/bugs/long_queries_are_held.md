# A query that is still advancing is held for longer than the 10 s that reads were promised

- **Status:** open
- **Harm:** broken promise
- **Workaround:** Set a timeout in the client.
- **Test:** `a_query_that_advances_is_held_no_longer_than_any_other_read` in `testing/simulation/tests/scenarios/long_queries.rs`, which is expected to fail
- **Left:** A query that keeps reading is held for up to five minutes past its 12 s, and may still end in a 503. One whose owner or reads fall silent before the deadline gets its 503 on time.

## How it showed

By comparing the fix of [long_cold_query](long_cold_query.md) with L6 in [the list of promises](../../testing/promises.md), and then in the simulation.

## Cause

At `2dae3d4` the documents limited the wait for a namespace's owner to 10 s, and the router cut off every query at 12 s. The wait for an owner is as short as it was, but a query that has begun now gets overtime.

## Fix

There is none that keeps both promises. A search must score every matching row, and a namespace that is larger than the caches must be answered. That can take over 12 s of reading, and a resend would only begin again.
Never to answer was the worse bug. A client that wants the old limit can hang up after 12 s, which ends the query.
