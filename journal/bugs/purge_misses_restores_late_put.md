# A purge gave a killed restore's PUT no time to land

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes
- **Test:** `a_purge_outlasts_the_late_upload_of_a_killed_restore` in `testing/simulation/tests/scenarios/backup_purges.rs`

## How it showed

`erase` said that the name was purged, and the restore's segment landed 10 s later. No query saw it.

## Cause

A purge waits for [late PUTs](purge_done_before_late_put.md) by their markers, and a restore leaves only a reminder.

## Fix

It also waits after the end of a restore's reservation.
