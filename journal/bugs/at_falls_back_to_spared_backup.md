# `--at` took an older backup in the place of one that was removed

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the promises
- **Test:** `a_spared_backup_does_not_stand_in_for_a_later_one_that_was_removed` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

A drill was interrupted, and `--keep` later passed a newer backup. `restore --at` the time of that one exited with 0, and brought back the 10 rows of the older backup in the place of 1,000.

## Cause

`--keep` spares the backup of an unfinished restore, and removes later ones. Nothing showed that gap.

## Fix

Each catalog names the backup that it follows. A time in a gap is refused, unless it resumes a restore that was begun with it. That costs one more read. A gap before a catalog of an older build is not seen.
