# `--retention 30` meant 30 milliseconds

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_retention_or_a_time_to_purge_needs_a_unit` in `crates/freshet/tests/cluster/erasure.rs`

## How it showed

An independent tester who followed the manual meant days. No deletion could then be undone.

## Cause

A bare number in a flag is milliseconds.

## Fix

`--retention` needs a unit unless it is 0. So does `--purge-within`, which bounds the time to undelete. The other flags
shorten no retention, and are unchanged. The test was written with the fix, and was not seen to fail first.
