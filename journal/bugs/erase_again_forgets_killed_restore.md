# A second `erase` passed over a killed restore whose purge was running

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the operator's tools
- **Test:** `the_name_of_a_killed_restore_is_listed_for_erasing_during_its_purge_and_after` in `testing/simulation/tests/scenarios/backup_purges.rs`

## How it showed

A restore into a new name was killed. `erase` was interrupted, and run again. It exited with 0 at once, and the rows stayed in the bucket for 72 s more. No query saw them.

## Cause

`include=deleted` listed such a name only while it was reserved, and the request to purge ends the reservation.

## Fix

The name [counts as a deleted one](purge_status_ends_in_404.md). One that an earlier build has reserved is listed until its purge is done.
