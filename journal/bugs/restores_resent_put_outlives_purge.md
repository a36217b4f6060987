# A purge gave no time to a PUT that a restore had sent again

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes
- **Test:** `a_purge_outlasts_an_upload_that_a_restore_has_sent_again` in `testing/simulation/tests/scenarios/backup_purges.rs`

## How it showed

A restore's PUT got no answer, and was sent again. `erase` certified the name 14 s after the first, which landed at 25 s.

## Cause

[A restore leaves a marker](restores_late_put_outlives_purge.md) if its bucket reports an unanswered PUT. But `put_plainly` and `put_large_plainly`, by which it uploads, reported none.

## Fix

They report one as `put` does. Only the first has a test.
