# A purge is said to be done beside copies that Freshet cannot see

- **Status:** partly fixed
- **Harm:** security
- **Found by:** an independent reader of the documents
- **Test:** `no_restart_lets_an_erasure_be_certified_once_old_versions_have_been_seen` in `crates/freshet/tests/cluster/other_stores.rs`
- **Left:** A purge cannot see soft delete, a stopped node's disk, or old versions if versioning ended and the nodes restarted before any purge met them. `erase` cannot name plain copies outside its prefix. `no_erasure_is_certified_beside_versions_that_no_purge_has_met` is expected to fail.

## How it showed

`erase` failed on a bucket with versioning, as it should. After versioning was turned off and the node restarted, it certified the name, though no old version had been deleted.

## Cause

Only the running process remembered that the bucket had kept versions.

## Fix

A purge that meets them leaves the empty object `kept-versions`. No purge is done until the operator has deleted that.

Finding the others takes the right to list versions or to read the bucket's settings, which the documented policy does not give, and which the client library has no call for.

## What it costs

One more GET for a request to purge, for the status of one that is done, and for a listing with `include=deleted`.
