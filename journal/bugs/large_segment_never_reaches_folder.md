# On a slow disk, a large segment was begun again for ever

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** an independent tester of other stores and file systems
- **Test:** `a_large_file_is_written_to_a_slow_disk_once_and_read_back_whole` in `crates/backup/src/store_tests.rs`

## How it showed

With a disk that needed 55 s for one segment, 43 copies were begun, and there was no backup after 500 s.

## Cause

A large PUT to a folder reported no progress, so it seemed to hang after 12 s.

## Fix

A file goes in pieces of 4 MiB, which are [paced](narrow_link_backs_up_nothing.md). An abandoned piece is conditional, so it cannot come back after an erasure.

It was tested [without the fix](../tests-without-their-fixes.md) too.
