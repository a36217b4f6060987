# If the first backup after an upgrade leaves a namespace out, deleting that can stop its backups

- **Status:** open
- **Harm:** broken promise
- **Workaround:** Back up all namespaces just after the upgrade, before any is deleted or restored.
- **Found by:** an independent tester of the fixes to backups and purges
- **Test:** `a_backup_of_one_tenant_after_an_upgrade_leaves_the_others_free_to_delete` in `crates/freshet/tests/cluster/backup_succession.rs`, and `a_namespace_that_the_first_backup_after_an_upgrade_could_not_read_may_be_replaced` in `testing/simulation/tests/scenarios/backup_stores.rs`
- **Left:** All of it. Such a backup exits with 1 and removes nothing, until the name is restored or its backups are erased.

## How it showed

f7ab0146 had backed up two tenants, each by its own `--prefix`. After the upgrade one tenant's backup ran, and a namespace of the other was deleted and written anew. Every later backup failed for that one, and `--keep` removed nothing. An outage of that name during the first backup did the same.

## Cause

The fix of [damaged_image_lifts_guard_on_keep](damaged_image_lifts_guard_on_keep.md) lets only lines without an origin vouch for the cluster. A backup gave its own lines an origin and carried the others without, so none was left to vouch for those.

## What failed

`2ffd614b` gave the carried lines their origins in the same backup, and none to any line while one namespace was unreadable. An independent tester found that a cluster which shared the archive, and held a drill's copy,
then took that namespace from its owner, and could remove all of its backups (prefix_backup_takes_over_a_drill). One tenant's damage also stopped another's backups (damaged_neighbour_stops_rebuilt_namespace).
It was undone, and `a_drill_takes_no_backups_from_the_cluster_that_shares_the_archive` was seen to fail with it.

The fix that caused this bug was kept, since the bug that it mended lost data.
