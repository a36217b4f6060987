# A namespace that had just been created was listed as deleted

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the fixes to backups and purges
- **Test:** `the_name_of_a_killed_restore_is_not_listed_as_deleted_once_a_write_has_created_it` in `testing/simulation/tests/scenarios/backup_purges.rs`

## How it showed

A restore into a new name was killed, and a client then created the name. Until the head had followed the log, `include=deleted` called it deleted, or even purged, while queries returned its row.

## Cause

The fix of [purge_status_ends_in_404](purge_status_ends_in_404.md) makes such a name count as deleted, as that of a failed copy does. But its first write is still acknowledged from the log alone, and the listing described it by its head.

## Fix

The listing asks the log (`creation::exists`) before it calls such a name deleted.

## What it costs

A few more reads for each such name in a listing, while it has an open log.
