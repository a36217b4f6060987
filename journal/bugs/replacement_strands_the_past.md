# A new retention did not reach the rows that a load had replaced

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of stored data and a bad store
- **Test:** `a_longer_retention_keeps_the_rows_that_were_replaced` and `a_retention_of_zero_removes_the_rows_that_were_replaced` in `testing/simulation/tests/scenarios/replacements.rs`

## How it showed

After a replacement, raising the retention from 15 s to an hour did not keep the old rows. Cutting it from an hour to 0 did not remove them.

## Cause

`leading_to` followed a refill only through a point that ends with no deletion, and a replacement's point counts as one.

## Fix

That test is gone: one swap joined the two lives if the point ends at the next one's creation. If the retention is unset, replaced rows get the default time to undo, where all other points end. A slow commit now has its point dated anew, as a slow deletion has.

## Cost

A copy of the replaced rows inherits the present settings, as a copy of any other past of the namespace does.
