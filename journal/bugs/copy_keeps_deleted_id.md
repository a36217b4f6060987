# A copy kept a deleted id for 3.5 hours where its source had an hour

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of holds, by reading
- **Test:** `a_deleted_id_leaves_a_copy_by_the_shorter_deadline_of_its_source` in `testing/simulation/tests/scenarios/thorough_purging.rs`

## How it showed

A namespace with `within_seconds` of an hour was copied, and the copy kept being overwritten. The deleted row left it in time, but its id did not.

## Cause

Tombstones wait a quarter longer than rows. The copy kept its source's time for the rows, and added a quarter of its own wait of 12 hours.

## Fix

The source tells its time to purge, and the copy brings its dates forward by the difference between the two delays. Its rows are so rewritten that much sooner than they need to be.
