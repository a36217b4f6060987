# A filling drive left namespaces that could be neither read nor deleted

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core, as `half_stored_entry_locks_namespace` and `small_files_use_up_the_drive`
- **Test:** `a_write_that_would_fit_the_drive_only_once_is_refused_and_locks_nothing` and `a_drive_whose_inodes_small_namespaces_have_used_still_takes_deletions` in `crates/freshet/tests/cluster/serve_command.rs`, and `a_second_copy_is_a_link_only_to_a_file_that_has_the_same_bytes` in `crates/bucket/src/folder_store/tests.rs`

## How it showed

With 38 MiB free and a reserve of 10, a write of 25 MB got a 503. Its namespace could then not be deleted, and after a restart not read.
On another drive, small namespaces used up the inodes with 91% of the bytes free. No write got a 429, deletions got a 503, and the server did not start again.

## Cause

A write of any size was admitted while the reserve was whole. One key of its entry was then stored, and the other refused. Every later claim must first copy such an entry, and failed in the same way. The reserve counted only bytes.

## Fix

The sequencer [admits a batch](../../crates/namespace/src/owner/backlog.rs) that adds rows only if the drive has room, beside the reserve, for its two copies, its segment, and the node's other backlogs twice. That covers the writes in flight with no account of its own, and a patch counts for the rows that it makes.

Another process or program can still take that room in between. A copy that does not fit then becomes [a hard link](../../crates/bucket/src/folder_store/twins.rs) to the first, whether the owner or a later claim stores it. That also frees a namespace that an earlier build has left so.
To link always would halve the log, but one bad block would then take both copies.

[The reserve](../../crates/bucket/src/folder_store/room.rs) has inodes too.

## Cost

On a folder, each batch asks the drive for its room once more. Writes are refused sooner, by twice the node's backlog, until that is indexed.
