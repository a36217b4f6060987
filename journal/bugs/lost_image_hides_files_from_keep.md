# A deleted image hid its files from `--keep`

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of backups
- **Test:** `a_lost_image_hides_no_file_from_keep_or_from_an_erasure` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

The operator deleted a damaged image, as the manual says. A segment with a purged row then outlasted every backup that had needed it.

## Cause

Pruning looked into a folder only if that had an image which no catalog named, or a second copy.

## Fix

It also looks if an expiring backup was the last to name an image. If that very command is killed or fails after it has removed the catalog, the files stay until the namespace's next image expires.
