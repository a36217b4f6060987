# On NFS, a folder's conditional writes excluded only one machine's commands

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester, by reading
- **Test:** `a_file_that_another_machine_has_locked_is_neither_swapped_nor_deleted` in `crates/bucket/src/folder_store.rs`

## How it showed

By reading only. Commands on two machines could both pass the check of one file, and both replace it, so that one which had lost the archive's lock could still save its catalog.

## Cause

The check and the rename were under a lock of the folder, which Linux does not send to an NFS server.

## Fix

A swap or a deletion also locks the file itself. This has not been run on NFS.
