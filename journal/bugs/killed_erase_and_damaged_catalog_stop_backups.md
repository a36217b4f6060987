# A killed erasure and a damaged catalog stopped all backups

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of backups
- **Test:** `a_backup_is_saved_though_a_killed_erasure_has_yet_to_edit_a_damaged_catalog` in `testing/simulation/tests/scenarios/backup_stores.rs`

## How it showed

After a killed `backups erase`, one damaged catalog kept every backup from being saved.

## Cause

Each command first finishes the erasure's edits, and failed on that catalog.

## Fix

It edits the others, and goes on. The damaged one is still named, and nothing is removed until it has been deleted.
