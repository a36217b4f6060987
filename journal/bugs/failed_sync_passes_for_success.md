# A backup succeeded though every sync of a folder had failed

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of backups
- **Test:** `a_put_that_finds_its_file_there_syncs_it` in `crates/bucket/src/folder_store.rs`

## How it showed

Each sync of one namespace's folder was made to fail with EIO. The backup exited with 0. No power was cut.

## Cause

The PUT had renamed its file before the sync failed. Its next attempt was refused without a sync, and the command then read its own bytes back.

## Fix

A PUT syncs the folder before it reports a refusal.

## Cost

One sync for each refused PUT.
