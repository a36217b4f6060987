# One damaged note in an archive stopped every backup, or all pruning

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of backups, by reading
- **Test:** `a_damaged_note_of_a_restore_or_a_removal_stops_no_backup` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

With a damaged object under `readers/`, every backup removed nothing and exited with 1. By reading, one under `removals/` failed every backup before it began.

## Cause

Both were read like catalogs, though they hold no data, and nothing ever removed them.

## Fix

A damaged note of a restore counts as expired. For a damaged removal, the next command first removes all that no catalog needs, which covers every file that it can have named.

## What it costs

A restore whose note is damaged is unprotected until it renews that, within ten minutes. An unfinished erasure whose record is damaged must be run again.
