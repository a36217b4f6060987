# A restore between an upgrade and the first backup stopped that name's backups

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes to backups and purges
- **Test:** `the_original_cluster_may_restore_before_its_first_backup_after_an_upgrade` in `crates/freshet/tests/cluster/backup_succession.rs`

## How it showed

f7ab0146 had taken the last backup. After the upgrade, a namespace was deleted and another was restored under its name, or it was restored in place and deleted again. Every later backup failed for it, and `--keep` removed nothing.

## Cause

Against a line without an origin, a head that had ever been restored into could be a drill's, even in a cluster that was shown to be the original.

## Fix

In that cluster it counts if its contents have been replaced more often than its restores and their deletions explain. So a drill still gives no say to a cluster that shares the archive (`a_backup_of_one_tenant_gives_its_cluster_no_say_over_another_clusters_namespace`).
