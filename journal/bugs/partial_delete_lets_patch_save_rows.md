# A patch kept rows from a partial delete in the same write

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients
- **Test:** `no_patch_keeps_a_row_from_a_delete_that_takes_several_writes` in `testing/simulation/tests/scenarios/conditions.rs`

## How it showed

One write deleted what only one person could read, in parts, and handed the rest to another. It was repeated until no rows remained. 616 rows that were to be deleted stayed, and the other could read them.

## Cause

The patch took rows that the delete had left for the next round, and they then no longer matched it.

## Fix

A write with any patch gets a 400 if its delete is left partial. One whose delete fits is as before.
