# A purge gave no time to the PUT of a restore that had joined another

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_purge_outlasts_the_late_upload_of_a_restore_that_had_joined_another` in `testing/simulation/tests/scenarios/backup_purges.rs`

## How it showed

One restore ran twice at once. The second run was killed with a PUT on its way, and the first ended well. `erase` certified the name 4 s after that PUT was sent, and it landed at 25 s. No query saw it.

## Cause

Only the run that joins a reservation [left a marker](restores_late_put_outlives_purge.md), and only after its uploads.

## Fix

The run that fills the name leaves one too, if its swap shows that it was not alone. A marker from before the uploads could have been swept by the time that they end.

## Cost

One more PUT, also if it was only a node that claimed the name meanwhile. Sweeps then visit the namespace twice, and until then its purge waits 40 s.
If the winner is killed too, between its swap and that PUT, the late upload is left to the census.
