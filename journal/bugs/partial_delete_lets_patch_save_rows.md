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

A write that is left partial gets a 400 if it has both filters, or `patch_rows`. One that fits is as before.

## What failed

The first fix refused only when the delete was partial. An independent tester of the fixes found the mirror, `partial_patch_feeds_its_delete`: the repeat deleted 50,000 rows that the patch had just marked. Another had reported the first case again, as `partial_delete_loses_rows_to_its_patch`. That script expects a 200, and so stops at the 400.
