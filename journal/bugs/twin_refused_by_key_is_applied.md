# After a call had ended with a 424, its late first attempt undid a later write

- **Status:** partly fixed
- **Harm:** lost data
- **Found by:** an independent tester of tenants
- **Test:** `the_twin_of_an_attempt_that_got_a_424_undoes_nothing_but_its_call_can_be_made_again` in `testing/simulation/tests/scenarios/repeats.rs`
- **Left:** Such a twin is still applied if it has no lower count, and the proxy that held it adds no header. So is any twin once the receipt has expired. That takes five minutes, or less if the head was old when the key was revoked. `the_twin_of_an_attempt_that_got_a_424_is_refused_behind_a_proxy_that_leaves_no_sign` is expected to fail.

## How it showed

A relay held a write's first attempt, and its resend met a disabled customer's key. The key was enabled and the row overwritten. The first attempt then arrived and was applied, even under an `Idempotency-Key`.

## Cause

A 424 ends a call, but left no receipt.

## Fix

It leaves one, outside the customer's key. That keeps no answer, so the call can be made again once the key is back. It stops lower counts, and if the attempt [showed a proxy](refused_twin_is_applied.md#fix), any repeat once the namespace has changed (equal_count_twin_of_424).

An attempt that is turned away with a 401, a 429 or a 5xx still decides nothing. An earlier attempt that got no answer then stays in doubt, as if it had never been resent.

## Cost

A change's 424 waits for two writes to the bucket. Behind a proxy, a queue of writes that is sent again within five minutes needs new keys.

## What failed

At first every attempt with no count left a receipt, and its repeat was let through if its own rows had not changed. That refused harmless queues of direct clients (replay_after_424_is_refused).
It also let a twin follow a deletion by filter (twin_of_424_follows_erasure), and let a write that had been applied before the 424 be applied again (a_424_lets_applied_write_repeat).
