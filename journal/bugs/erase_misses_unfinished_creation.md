# `freshet erase` believed an earlier purge of a name that held rows again

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `erasing_reaches_a_first_write_that_was_cut_short_after_a_purge` and `erasing_reaches_a_restore_that_was_cut_short_after_a_purge` in `crates/freshet/tests/cluster/erasure.rs`

## How it showed

An independent tester of holds and purges killed a node during the first write to a purged name. `erase` printed the old
dates and succeeded, and a query returned the row. A tester of backups did the same with a killed restore
(`erase_misses_restore_of_purged_name`).

## Cause

`erase` skipped a name whose head had a `purged_at`. Neither of those changes had come far enough to clear it.

## Fix

`erase` deletes and purges every name again through its owner, and waits for that purge. So each name that was erased
before costs a purge on every run. A restore clears `purged_at` before it uploads.
