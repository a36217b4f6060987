# Another program that filled the drive stopped `freshet serve`

- **Status:** partly fixed
- **Harm:** lost service
- **Found by:** a reader of the documents
- **Test:** `a_drive_that_another_program_has_filled_still_takes_deletions` in `crates/freshet/tests/cluster/serve_command.rs`
- **Left:** Changes get a 503 if another program takes every byte that is freed, or the last inode.

## How it showed

The manual admitted it. With no byte left, every change got a 503, and after two minutes so did queries.

## Cause

The reserve was only a rule that the server kept. Deleting anything begins with a write, and so does starting.

## Fix

Up to 8 MiB of the reserve are [a file](../../crates/bucket/src/folder_store/ballast.rs). A small object that finds no room cuts 128 KiB off it, and it grows again once the drive has room.
Removing it whole was simpler, but a program that is still writing would take all of it at once.

A program that goes on taking every byte that is freed still wins in the end, and so does one that takes the last inode. Nothing that runs as the same user can prevent that without a drive or a quota of its own.

## Cost

8 MiB in each folder. Deleting rows frees their room only once a merge has had room to rewrite them. Deleting a namespace needs none.
