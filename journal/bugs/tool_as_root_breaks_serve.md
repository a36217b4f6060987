# A tool that root ran left files that `freshet serve` could not read

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the operator's tools
- **Test:** `all_that_is_made_in_a_folder_belongs_to_its_owner` in `crates/bucket/src/folder_store/tests.rs`

## How it showed

The server ran as a user. After one backup by root, `/admin/backups` gave a 503. A restore exited with 0, and its namespace gave 503s.

## Cause

A folder's files and folders are private to whoever makes them.

## Fix

What root makes is given to the owner of the folder that it is made in. Taking that user's identity was considered, but a container's user often cannot reach its own folder by the host's path. Only what has just been made changes hands, so a link in the store gives nothing away.

## Cost

Root reads a folder's owner for each file that it makes. The test shows nothing unless root runs it.
