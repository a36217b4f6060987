# A wrong clock let a backup remove what a restore was reading

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a developer, by reading
- **Test:** `no_wrong_clock_lets_a_backup_remove_what_a_restore_is_reading` in `testing/simulation/tests/scenarios/backup_stores.rs`; `a_store_has_told_its_time_after_one_read` in `crates/bucket/tests/bucket/quirks.rs`

## How it showed

A backup whose clock was a day ahead took a running restore's note for expired, and `--keep` removed the only backup of a deleted namespace.

## Cause

Each command dated or judged the note by its own machine's clock. So did a restore for its record and its reservation.

Also, a real store told its time only in the reply to a PUT, and a backup asks for it after one GET. So the fix of [wrong_clock_misdates_backup](wrong_clock_misdates_backup.md) corrected `--keep` only in the simulation.

## Fix

All those times are corrected by the cluster's store, which now tells its time at the first GET too. `backups erase` has no cluster, and expires no note.
