# A refused write made a repeated restore say that its namespace had changed

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes
- **Test:** `a_refused_write_does_not_fail_a_restore_that_is_repeated` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

After a keyed write that got a 400, a restore that was run again exited with 1. No release had this: it came with the fix of [restore_passes_over_changed_copy](restore_passes_over_changed_copy.md).

## Cause

Any entry in the log counted as a change, even one with only a receipt.

## Fix

The restore reads the last entries, and passes over those with no rows, ids or schema. A write that stores the same rows again, or deletes an absent id, can still count.
