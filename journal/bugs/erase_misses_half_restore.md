# `freshet erase` missed what a killed restore had uploaded under a new name

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `erasing_a_prefix_removes_what_a_killed_restore_has_uploaded` in `crates/freshet/tests/cluster/backups.rs`

## How it showed

An independent tester killed `freshet restore acme-1 --as acme-2` after one segment, and erased the prefix `acme-`.

## Cause

`erase` goes by the list of names that exist or were deleted. A name that a restore has only reserved is neither.

## Fix

The list of deleted names has reserved ones too.
