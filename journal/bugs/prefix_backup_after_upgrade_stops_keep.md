# If the first backup after an upgrade leaves a namespace out, deleting that can stop its backups

- **Status:** partly fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes to backups and purges
- **Test:** `an_archive_of_f7ab0146_is_restored_and_erased_from_but_not_added_to` in `crates/freshet/tests/cluster/backup_safety.rs`, and `deletions_and_restores_between_backups_of_some_tenants_stop_none` in `crates/freshet/tests/cluster/backup_succession.rs`
- **Left:** A namespace that has been idle since before `format-7` can still stop its backups once it is deleted.

## How it showed

f7ab0146 had backed up two tenants, each by its own `--prefix`. After the upgrade one tenant's backup ran, and a namespace of the other was deleted and written anew. Every later backup failed for that one, and `--keep` removed nothing. An outage of that name during the first backup did the same.

## Cause

The fix of [damaged_image_lifts_guard_on_keep](damaged_image_lifts_guard_on_keep.md) lets only lines without an origin vouch for the cluster. A backup gave its own lines an origin and carried the others without, so none was left to vouch for those.

## Fix

An archive whose newest backup has lines of such a build is no longer added to. The first backup after the upgrade says so, and exits with 1, instead of working until some later deletion.
It can still be restored, verified and erased from. No release wrote one.

The plan was to delete `is_original` with that. But 78f40ed8 also writes a line without an origin, for a head that no build with `format-7` has claimed, and its archives must still be added to.
So the rule stays for those lines. It needs a namespace that has been idle since an unreleased build. Using the head's generation and the bucket's address instead was rejected:
a cluster that is made anew at the same address could then remove the only backup.

## What failed

`2ffd614b` gave the carried lines their origins in the same backup, and none to any line while one namespace was unreadable. An independent tester found that a cluster which shared the archive, and held a drill's copy,
then took that namespace from its owner, and could remove all of its backups (prefix_backup_takes_over_a_drill). One tenant's damage also stopped another's backups (damaged_neighbour_stops_rebuilt_namespace).
It was undone, and `a_drill_takes_no_backups_from_the_cluster_that_shares_the_archive` was seen to fail with it.

The fix that caused this bug was kept, since the bug that it mended lost data.
