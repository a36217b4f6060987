# `backups erase` left rows on a store that lists folder by folder

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of other stores and file systems
- **Test:** `an_erasure_leaves_nothing_on_a_store_that_lists_folder_by_folder` in `testing/simulation/tests/scenarios/backup_stores.rs`

## How it showed

With over 500 namespaces on SeaweedFS, it printed `t166: erased`, and left that namespace's log entry.

## Cause

The listing was cut into ranges, each ended by comparing bytes. SeaweedFS lists `t166/` before `t166-hold/`, so a folder fell between two.

## Fix

The ranges overlap. Each goes on until it has passed its end in both orders.

It was tested [without the fix](../tests-without-their-fixes.md) too.
