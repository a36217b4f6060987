# In a folder, a command that had lost its lock still rewrote a large catalog

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of backups
- **Test:** `a_swap_of_a_large_file_that_has_changed_is_refused` in `crates/bucket/src/folder_store.rs`

## How it showed

With 7,002 names, one erasure was paused while another succeeded. The first then put the other's name back in the catalog, and `verify` called the backup damaged.

## Cause

A folder gave every file of over 1 MiB the same empty tag, from when only the lock was swapped.

## Fix

Every file's tag is its hash. That costs an MD5 of all that is written to a folder.
