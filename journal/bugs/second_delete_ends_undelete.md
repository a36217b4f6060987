# A second deletion of a deleted namespace ended its time to undelete

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_second_deletion_that_drops_lost_receipts_leaves_the_first_to_be_undone` in `testing/simulation/tests/scenarios/damage/deleting.rs`

## How it showed

An independent tester of the operator's tools deleted a namespace twice while its receipts could not be read. `undelete`
then got a 404.

## Cause

The second deletion is accepted in order to drop those receipts. It took a new commit stamp, and the restore point is
found by the stamp of the latest deletion.

## Fix

It keeps the first one's stamp.
