# A damaged image of `docs.versions` stopped an erasure

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of backups
- **Test:** `a_lost_image_hides_no_file_from_keep_or_from_an_erasure` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

`backups erase --prefix` failed, and erased nothing. Deleting the image did not help.

## Cause

For [such a name](unlisted_name_is_not_erased.md), an erasure read each image to learn what an earlier build might have stored.

## Fix

It lists that earlier folder itself, which SeaweedFS does answer.
