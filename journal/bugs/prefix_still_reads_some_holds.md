# A search by prefix still showed the rows of some holds

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of access
- **Test:** `a_lifted_hold_is_one_again_when_it_is_locked_unless_it_was_written` in `testing/simulation/tests/scenarios/past.rs`

## How it showed

A query by prefix returned a deleted row from a copy of an unmarked hold, from a hold that was lifted and locked again, and from one that was deleted and undeleted in between. An independent tester of records found the last for any unwritten branch, and after a restore too (unwritten_branch_is_no_hold).

## Cause

A copy inherited only [the mark](prefix_search_reads_holds.md). Lifting cleared that for good. And an undeletion's commit stamp made a branch look written.

## Fix

A copy of any hold is marked. Lifting records the stamp of the held rows, as `held_stamp`, so only a write ends a hold for good. An undeletion and a restore carry that over. `Properties` alone decides what is a hold.
