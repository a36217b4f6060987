# A tie of whole milliseconds was refused because another time was finer

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of access
- **Test:** `a_batch_with_fine_times_can_be_written_if_newer_again` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

One replayed row failed a conditional batch in which another row had microseconds. So did `In` with a mixed list.

## Cause

A whole column or list counted as finer if any of its times was.

## Fix

Each row and each element is judged by itself. Later [the refusal went altogether](times_are_cut.md).
