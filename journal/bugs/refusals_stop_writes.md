# Without a lease, fifteen refused requests a second stalled a namespace's writes

- **Status:** fixed
- **Harm:** lost service
- **Test:** `requests_that_change_nothing_do_not_hold_up_writes` in `testing/simulation/tests/scenarios/keys.rs`

## How it showed

One client sent keyed writes that got a 400, or set a pinning that was set already. Other writes took 10 to 25 s, and some failed. Both forms of the case now pass.

## Cause

Each such request paused all writes while it waited for its proof, which is a round trip to the bucket.

## Fix

A request that turns out to change nothing ends its pause at once. It then waits for a proof, or has its receipt saved in the next group, beside the other writes. A change that swaps the head asks for no proof, since the swap is one.

## Cost

None. Changes that do swap the head still pause writes for that swap, and are a round trip faster.

## Attempts to break it

Both forms of the case pass on a release build.
