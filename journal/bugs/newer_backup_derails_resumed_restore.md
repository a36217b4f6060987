# A killed restore could not be finished once another backup had run

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of backups
- **Test:** `a_killed_restore_is_finished_from_its_own_backup_though_the_schedule_has_run` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

A restore of two deleted namespaces was killed between them, and the schedule ran. The same command then failed for the first, and did not mention the second.

## Cause

Each run chose the latest backup anew.

## Fix

A restore records its backup and its id under `restores/` in the cluster's bucket, by a hash of what was asked for. The same command goes on with those for 12 hours, and says so (`restore/job.rs`).

## What it costs

One tiny object stays for each different restore command. A killed restore keeps its backup from expiring for 12 hours.
The record is not in the archive, since a restore may have no right to write there.
