# A restore that had failed made a later one bring back an old backup

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of backups
- **Test:** `a_restore_that_failed_does_not_choose_the_backup_for_a_later_accident` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

A restore failed in an outage, and the operator undeleted the namespace instead. It was written to, backed up and deleted again. The same command then brought back 10 of 1,000 rows, with status 0.

## Cause

Since [newer_backup_derails_resumed_restore](newer_backup_derails_resumed_restore.md), the same command went on with the same backup for 12 hours, whatever had happened to the name.

## Fix

A restore is not resumed if a later backup has another state of a name that it has still to fill, and either that state is this name's own in this cluster, or the earlier run ended with an error. The command names both backups and asks for `--at` (`restore/intent.rs`). Choosing the earlier one resumes the same restore.

## What it costs

A resumed restore reads the catalogs that were saved since.
