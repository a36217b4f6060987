# A namespace that backups carry forward keeps its deleted rows there

- **Status:** open
- **Harm:** broken promise
- **Found by:** an independent reader of the documents
- **Test:** Expected to fail: `a_purged_row_leaves_the_backups_though_its_namespace_is_left_out` in `testing/simulation/tests/scenarios/backup_purges.rs`
- **Left:** Deleted rows stay in the backups beyond `--keep` while their namespace is damaged or left out of every backup. Back it up, or erase it there.

## How it showed

A row was deleted and purged. A backup of another prefix with `--keep 0` still held it.

## Cause

A backup has a namespace that it cannot take, or is told to leave out, as the one before did.

## Fix

None is possible. A backup that does not read a namespace cannot know which of its rows are deleted. It could only drop them all, and so destroy the only backup of the others.
