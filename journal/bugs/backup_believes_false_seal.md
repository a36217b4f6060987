# A backup took a seal for the end of the log, though a later entry showed it to be false

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a developer, by reading
- **Test:** `a_backup_fails_where_seals_have_taken_the_place_of_an_entry_that_a_later_one_confirms` in `testing/simulation/tests/scenarios/backups.rs`

## How it showed

Both keys of an entry were replaced by seals before the floor showed that entry. The backup left out three acknowledged writes, and reported no failure.

## Cause

Backups and `verify` each had a loop for finding a log's end, and only that of `verify` read what lay beyond a seal.

## Fix

Both use one, in `storage/src/log/walk.rs`.
