# A lost image stopped a namespace's backups after an upgrade or a restore

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_namespace_is_backed_up_again_though_an_earlier_builds_image_is_lost`, `a_restored_namespace_is_backed_up_though_the_image_that_it_came_from_is_lost` in `crates/freshet/tests/cluster/backup_succession.rs`

## How it showed

f7ab0146 had taken the last backup, or the cluster had been restored from it. The operator deleted an image that `verify` named. Every later backup failed for that namespace, while `--keep` removed the older ones.

## Cause

Without a matching origin, only the image could show that the namespace was the one that had been backed up.

## Fix

Three other things show it too: the head says that it was restored from that image, the archive has one of the namespace's log entries ([a segment shows nothing](copy_passes_for_lost_namespace.md)), or [another namespace vouches for the cluster](damaged_image_lifts_guard_on_keep.md).

## What it does not cover

If none of those holds, the namespace cannot be told from a new cluster's. The backup fails for it, removes nothing, and says to restore an earlier backup or to erase the name's backups.
