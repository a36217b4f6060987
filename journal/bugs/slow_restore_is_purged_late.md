# Deleted rows that a slow restore brought back missed their deadline

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of backups, by reading
- **Test:** `rows_that_a_slow_restore_brings_back_hidden_are_purged_by_their_deadline` in `testing/simulation/tests/scenarios/backup_purges.rs`

## How it showed

A restore took 45 minutes for a namespace with `within_seconds` of an hour. An hour after that, its deleted row was still in the bucket.

## Cause

The restore's one reminder was spent on a visit to the empty name. The next was due at the end of the reservation, after 12 hours.

## Fix

Before and after it fills the name, a restore stores a new reminder if half of the last one's wait is over.
