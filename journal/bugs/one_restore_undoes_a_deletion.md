# One restore brought a namespace back again after its deletion

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of backups
- **Test:** `a_restore_that_fails_after_its_swap_does_not_undo_a_deletion` in `testing/simulation/tests/scenarios/backup_stores.rs`

## How it showed

A restore was paused just after its namespace had appeared. A client deleted that. The same command restored it again, and exited with 0.

## Cause

A swap of unknown outcome, or any failure after it, led to another pass. The only trace of the first was `restored_from`, which a deletion clears.

## Fix

Each restore has an id, which it keeps when it is run again. A head remembers the last 32 that filled it, across deletions. The command names such a namespace, and exits with 1.

Looking for the swap among the head's claims was rejected. Every query of an absent name can add a claim, and so push it out.

It was tested [without the fix](../tests-without-their-fixes.md) too.
