# `--at` gave an older backup once a damaged catalog was deleted

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of backups
- **Test:** `the_time_of_a_damaged_catalog_that_was_deleted_gives_no_older_backup` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

The newest catalog was damaged. The operator took a backup, and deleted it. `restore --at` its time gave the rows of the backup before, and exited with 0.

## Cause

A new catalog named the last *readable* one as its predecessor, so no gap showed.

## Fix

It names the last one, damaged or not.
