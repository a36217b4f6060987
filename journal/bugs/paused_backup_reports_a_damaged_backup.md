# A command that had lost the archive's lock could still harm it

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of backups
- **Test:** `a_backup_that_has_lost_its_lock_undoes_no_erasure_and_saves_no_damaged_backup`, `an_erasure_that_has_lost_its_lock_harms_no_later_backup` and `a_backup_that_has_lost_its_lock_harms_no_later_backup` in `testing/simulation/tests/scenarios/backup_races.rs`

## How it showed

Each took one pause of ten seconds, in which another command took the lock.

| Script | What happened |
|---|---|
| `paused_backup_reports_a_damaged_backup` | A backup saved its catalog after its files had been pruned, and exited with 0 |
| `paused_erase_destroys_next_backup` | An erasure's late deletion took files that a newer, verified backup had counted on |
| `paused_backup_undoes_erasure` | A backup uploaded a segment after its namespace had been erased |

## Cause

The lock fenced nothing. A command renewed it, and then sent plain PUTs and deletions. Files were named by their contents, so a doomed key was used again.

## Fix

- Every write stores a placeholder, sees that the lock is still held, and replaces the placeholder conditionally. A successor finds the placeholder, and changes or deletes it (`lock.rs`).
- Deletions and erasures are first recorded in that way. A successor counts on no key in such a record, and finishes it (`removal.rs`).
- Each upload has a random id in its keys, so no key is used twice. A large file is stored in pieces, each one conditional PUT (`layout.rs`).
- A restore leaves a note that keeps its backup from expiring (`readers.rs`).

The tests stop one command at each of its requests, by a pause, a kill or a late request, and let it go on at each request of the other.

## What it costs

Each file takes two PUTs for every 4 MiB, and two more round trips. A restore or a check lists each namespace's folder. f7ab0146 refuses the new catalogs.
A command that has lost the lock can leave a placeholder, whose key has an erased namespace's name. It has no rows, and the next backup deletes it.

## What was rejected

| Option | What is wrong with it |
|---|---|
| Renew the lock again after the PUT | The pause can come just after that too |
| Commit by naming the catalogs in the lock | That fences the catalogs, but not an upload of erased rows. And one damaged object would hide every backup |
| Conditional deletions | Not every store has them, and the same bytes have the same tag |

It was tested [without the fix](../tests-without-their-fixes.md) too.
