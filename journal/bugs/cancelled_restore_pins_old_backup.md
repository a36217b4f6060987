# A restore that was cancelled made a later one bring back an old backup

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of upgrades
- **Test:** `a_restore_that_was_cancelled_does_not_choose_the_backup_for_a_later_one` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

A `restore --as` was cancelled. The namespace grew, was backed up and was deleted. The same command then brought back 10 of 1,000 rows, with status 0.

## Cause

The fix of [failed_restore_pins_old_backup](failed_restore_pins_old_backup.md) asked only if the earlier run had ended with an error, or the destination itself had lived on.

## Fix

It asks whenever a later backup has another state of a namespace that is still to be restored, as the manual says. So resuming takes `--at` if the source has changed and been backed up meanwhile.
