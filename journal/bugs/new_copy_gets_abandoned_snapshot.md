# A new copy got the snapshot of an abandoned one

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `no_later_call_gets_the_snapshot_of_a_copy_that_was_abandoned` in `testing/simulation/tests/scenarios/copy_lives.rs`

## How it showed

Independent testers of holds and of clients each gave up a copy, changed the source and deleted it. A new call then got
a 200. Its copy had a deleted row, and lacked an acknowledged one.

## Cause

A request without a key that found its source deleted finished any snapshot that a like request had left at the
destination, though the source had kept its last state for that copy.

## Fix

A request with a retry count of 0 gets a 404. Any other without a key gets the state at the deletion, and uses again
only the segments that are in both. It finishes the earlier snapshot only once the source has let that state go.
