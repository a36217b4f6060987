# A backup to `s3:/bucket` went to a local folder

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of backups
- **Test:** `a_url_that_lacks_a_slash_is_not_taken_for_a_folder` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

`freshet backup --to s3:/bucket/x` exited with 0, and the bucket had no backup.

## Cause

Whatever lacked `://` was a folder.

## Fix

A place that begins with a store's scheme must be a URL.
