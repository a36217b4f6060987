# A new copy of a template passed for a lost namespace

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the fixes to backups and purges
- **Test:** `a_new_branch_of_a_template_does_not_pass_for_a_lost_one` in `crates/freshet/tests/cluster/backup_succession.rs`

## How it showed

A namespace had begun as a copy of a template. f7ab0146 had backed it up twice, and the newer image was damaged. The cluster was lost, and the application made the namespace again from the restored template. The scheduled backup exited with 0, and removed the sound backup.

## Cause

The fix of [lost_image_stops_backups_after_upgrade](lost_image_stops_backups_after_upgrade.md) took a segment in common as proof of the same namespace. But copies and branches keep a segment's id.

## Fix

Only a log entry in common counts. Its id is made from the head's origin and claim.

## What it costs

If an earlier build's image is lost, the namespace's archived entries have been indexed since, and no other namespace vouches for the cluster, its backups fail. They remove nothing, and say to restore an earlier backup or to erase the name's backups.
