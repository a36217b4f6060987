# After a call had ended with a 424, its late first attempt undid a later write

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of tenants
- **Test:** `the_twin_of_an_attempt_that_got_a_424_undoes_nothing_but_its_call_can_be_made_again` in `testing/simulation/tests/scenarios/repeats.rs`

## How it showed

A relay held a write's first attempt, and its resend met a disabled customer's key. The key was enabled and the row overwritten. The first attempt then arrived and was applied, even under an `Idempotency-Key`.

## Cause

A 424 ends a call, but left no receipt.

## Fix

It leaves one, outside the customer's key. That keeps no answer, so the call can be made again once the key is back. It stops lower counts, and a repeat with no count if that writes what has changed since.

An attempt that is turned away with a 401, a 429 or a 5xx still decides nothing. An earlier attempt that got no answer then stays in doubt, as if it had never been resent.

## Cost

A change's 424 waits for two writes to the bucket. A repeat with no count may need a new key if the namespace has changed since the 424.
