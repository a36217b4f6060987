# One refused file stopped `--keep`

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of backups
- **Test:** `old_backups_expire_though_the_store_refuses_a_file` in `testing/simulation/tests/scenarios/backup_stores.rs`

## How it showed

While a folder refused one namespace's file, no backup expired, so other tenants' purged rows stayed.

## Cause

`--keep` took any lasting error for a sign of [another cluster](keep_destroys_another_clusters_backup.md), and a refused file [had become one](backup_hangs_on_folder.md).

## Fix

Only a failed check of succession suspends it.
