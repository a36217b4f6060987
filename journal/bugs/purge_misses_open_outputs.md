# A purge was done while segments were still being copied into the namespace

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `the_purge_of_a_lifted_hold_waits_for_the_segments_that_it_was_copying` in `testing/simulation/tests/scenarios/erasure.rs`

## How it showed

An independent tester of holds and purges lifted and erased a new hold. `purged_at` came at once, and its last segment
landed 16 s later.

## Cause

A purge waited only for orphans, and an output that is still open is none.

## Fix

It waits for the outputs that are open when its last step begins. If any object awaits collection, it then waits out the
grace period before its last listing, since an abandoned upload may still land.
