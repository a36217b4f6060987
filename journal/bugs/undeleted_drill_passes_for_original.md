# An undeletion made a drill's cluster pass for the original

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the fixes to backups
- **Test:** `a_namespace_that_was_undeleted_does_not_show_whose_an_earlier_builds_archive_is` in `crates/freshet/tests/cluster/backup_succession.rs`

## How it showed

`f7ab0146` backed two namespaces up, and restored them into another cluster. After an upgrade, both were deleted there and one was undeleted. That cluster's `--keep` removed the other's only backup.

## Cause

That build's restore leaves only `restored_from`, which a deletion clears. So the undeleted copy [vouched for its cluster](damaged_image_lifts_guard_on_keep.md).

## Fix

Only a namespace whose contents have never been replaced vouches. The test was seen to fail without that.

## Cost

Against an earlier build's archive, a cluster in which every namespace has been replaced or undeleted has no deletion counted.
