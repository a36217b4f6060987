# The status of a killed restore's purge ended in a 404

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the operator's tools
- **Test:** `the_purge_of_a_killed_restore_ends_with_a_date` in `testing/simulation/tests/scenarios/backup_purges.rs`

## How it showed

A restore into a new name was killed, and the name was purged. The GET said `is_purging: true` until the rows were gone, and then gave a 404, as for a mistyped name.

## Cause

A purge records its end only in the head of a deleted namespace. A copy makes an unused name count as one before it uploads, and a restore did not.

## Fix

A restore does so too, in the swap that reserves the name.

## Cost

The name of an abandoned restore stays in listings with `include=deleted`. One that an earlier build has reserved still ends in a 404, which `erase` takes for the end.
