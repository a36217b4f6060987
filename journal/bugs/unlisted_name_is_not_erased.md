# On SeaweedFS, a purge or an erasure of `docs.versions` left its rows

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of other stores and file systems
- **Test:** `seaweedfs_keeps_the_contract` in `crates/bucket/tests/bucket/contract.rs`, and `every_name_has_a_folder_that_every_store_takes_and_lists` in `crates/backup/src/layout.rs`

## How it showed

The purge and `backups erase` both reported success. `verify` called the sound namespace damaged.

## Cause

SeaweedFS's listings do not enter a folder that ends in `.versions`, or is `.uploads`.

## Fix

A listing of such a folder is told to start inside it. An archive escapes those names, and an erasure also deletes what an earlier build stored there.

It was tested [without the fix](../tests-without-their-fixes.md) too.
