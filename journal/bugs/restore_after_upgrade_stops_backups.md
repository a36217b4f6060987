# A restore between an upgrade and the first backup can stop that name's backups

- **Status:** open
- **Harm:** broken promise
- **Workaround:** Back up all namespaces just after the upgrade, before any is deleted or restored.
- **Found by:** an independent tester of the fixes to backups and purges
- **Test:** `the_original_cluster_may_restore_before_its_first_backup_after_an_upgrade` in `crates/freshet/tests/cluster/backup_succession.rs`
- **Left:** All of it. Such a backup exits with 1 and removes nothing.

## How it showed

f7ab0146 had taken the last backup. After the upgrade, a namespace was deleted and another was restored under its name, or it was restored in place and deleted again. Every later backup failed for it, and `--keep` removed nothing.

## Cause

Against a line without an origin, a head that had ever been restored into could be a drill's, even in a cluster that was shown to be the original.

## What failed

`2ffd614b` let such a head count if its contents had been replaced more often than its restores and their deletions explain. An independent tester restored, deleted and wrote another cluster's namespace,
which gives the same count, and `--keep` then removed its only backup (write_after_drill_replaces_backup). It was undone.
