# A purge said that it was done on a bucket that keeps old versions

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_purge_is_never_said_to_be_done_once_the_bucket_keeps_versions` in `crates/freshet/tests/cluster/other_stores.rs`

## How it showed

By reading: nothing looked for versioning, and a listing shows no old version.

## Cause

The guide's advice to leave versioning off was the only guard.

## Fix

The node notices versions, and the status then names them instead of saying that the purge is done. See [the decision](../checks-at-start.md#old-versions). For soft delete, see [purge_is_blind](purge_is_blind.md).

## Cost

On Google, one read for each request about purging.

## Attempts to break it

An independent tester turned a mock's versioning on under two running nodes, and later killed one. Neither ever said that the purge was done. With versioning suspended from the start, it was said to be done, as the guide warns.
