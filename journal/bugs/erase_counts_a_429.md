# `freshet erase` took a 429 for an attempt that may have been applied

- **Status:** fixed
- **Harm:** lost service
- **Found by:** a reader of the code
- **Test:** `a_change_counts_only_the_attempts_that_are_in_doubt` in `crates/tools/src/remote.rs`

## How it showed

After a 429, its purge had a count of 1, which [a gap in the receipts](deletion_forgets_receipts.md) refuses for good.

## Cause

The tools counted the attempts at a write in one way, and those at other changes in another.

## Fix

Both count only the attempts that are in doubt.
