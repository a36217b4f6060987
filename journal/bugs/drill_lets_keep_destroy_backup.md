# After a restore drill, the standby's first backup destroyed the only backup

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of backups
- **Test:** `a_restore_drill_gives_its_cluster_no_say_over_the_backups`, `a_copy_that_was_written_in_a_drill_does_not_replace_a_namespace_that_outlived_it`, `a_new_cluster_may_go_on_from_an_older_backup` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

A namespace was restored into a standby cluster, checked and deleted. The primary was lost, and the schedule reached the standby before the restore. It saved a backup of no namespaces, removed the older ones, and exited with 0. A drill's copy that was not deleted replaced the newer backups in the same way.

## Cause

The fix of [keep_destroys_another_clusters_backup](keep_destroys_another_clusters_backup.md) believed any head that had ever been restored from the archive, and any namespace with the same `created_at`.

## Fix

Another cluster takes a line over only with a restored namespace that still exists. It must be an unwritten copy of the line's own image, or come from a restore that began after the line was taken, which the head records by the archive's own times. A deletion counts only in the cluster that took the line (`succession.rs`).

## What it costs

A namespace that is restored into a new cluster, and deleted or replaced before that cluster's first backup, fails every backup until `backups erase` gives it up. So does one whose old cluster saves another image after the restore, even if only indexing has changed it, and one that is written before that first backup while the old cluster is still backed up.

## What it does not cover

If the primary is lost before its first backup after a drill, a copy that was written to and kept has had just the commands and requests of a real recovery, so nothing can tell them apart.
