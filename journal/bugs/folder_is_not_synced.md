# A backup or an erasure in a folder reported success before it was durable

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of other stores and file systems
- **Test:** `every_folder_in_which_a_name_is_made_or_removed_is_synced` in `crates/bucket/src/folder_store.rs`

## How it showed

By a trace of system calls: the first backup never synced the folders above its own, and an erasure synced nothing. No power was cut.

## Cause

`write` stopped at the archive's root, and `remove` had no sync.

## Fix

A PUT syncs every folder above its file, and a deletion each that it changed. A listing syncs what it shows, since a command that was killed may not have.

It was tested [without the fix](../tests-without-their-fixes.md) too.
