# After an upgrade, one tenant's backup stopped those of another's rebuilt namespace

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes to backups and purges
- **Test:** `a_backup_of_one_tenant_after_an_upgrade_leaves_the_others_free_to_delete` in `crates/freshet/tests/cluster/backup_succession.rs`, and `a_namespace_that_the_first_backup_after_an_upgrade_could_not_read_may_be_replaced` in `testing/simulation/tests/scenarios/backup_stores.rs`

## How it showed

f7ab0146 had backed up two tenants, each by its own `--prefix`. After the upgrade one tenant's backup ran, and a namespace of the other was deleted and written anew. Every later backup failed for that one, and `--keep` removed nothing. An outage of that name during the first backup did the same.

## Cause

The fix of [damaged_image_lifts_guard_on_keep](damaged_image_lifts_guard_on_keep.md) lets only lines without an origin vouch for the cluster. A backup gave its own lines an origin and carried the others without, so none was left to vouch for those.

## Fix

In the original cluster, the lines get their origins in the same backup (`Succession::mark_carried`). A carried line gets one only if a backup of that name would have been accepted. While one of those namespaces cannot be read, no line of the earlier build gets one.

## What it costs

The first backup after an upgrade reads the head and the image of each namespace that it leaves out. While one is unreadable, the archive stays under the rules for an earlier build's lines.
