# A restore between an upgrade and the first backup can stop that name's backups

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes to backups and purges
- **Test:** `an_archive_of_f7ab0146_is_restored_and_erased_from_but_not_added_to` in `crates/freshet/tests/cluster/backup_safety.rs`, and `deletions_and_restores_between_backups_of_some_tenants_stop_none` in `crates/freshet/tests/cluster/backup_succession.rs`

## How it showed

f7ab0146 had taken the last backup. After the upgrade, a namespace was deleted and another was restored under its name, or it was restored in place and deleted again. Every later backup failed for it, and `--keep` removed nothing.

## Cause

Against a line without an origin, a head that had ever been restored into could be a drill's, even in a cluster that was shown to be the original.

## Fix

Such an archive [is no longer added to](prefix_backup_after_upgrade_stops_keep.md#fix).

## What failed

`2ffd614b` let such a head count if its contents had been replaced more often than its restores and their deletions explain. An independent tester restored, deleted and wrote another cluster's namespace,
which gives the same count, and `--keep` then removed its only backup (write_after_drill_replaces_backup). It was undone.
