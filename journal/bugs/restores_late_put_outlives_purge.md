# A purge gave a restore's late PUT no time to land, if that restore had been finished

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes
- **Test:** `a_purge_outlasts_the_late_upload_of_a_restore_that_was_run_again` in `testing/simulation/tests/scenarios/backup_purges.rs`

## How it showed

A restore was killed and run again. `erase` certified the name, and the first run's segment landed 21 s later. No query saw it.

## Cause

[A purge waited](purge_misses_restores_late_put.md) only if an owner ended the reservation. A restore that finishes ends it itself.

## Fix

A restore leaves a marker if it resumes another, or if one of its own PUTs went unanswered. The second case took [another fix](restores_resent_put_outlives_purge.md).

## Cost

Sweeps visit such a namespace twice, and until then its purge waits 40 s.
