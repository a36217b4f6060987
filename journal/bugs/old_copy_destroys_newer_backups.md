# After a recovery from an old copy of the bucket, `--keep` removed the newer backups

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the operator's tools
- **Test:** `an_old_copy_of_the_bucket_takes_no_backup_from_the_later_state` in `testing/simulation/tests/scenarios/backup_histories.rs`

## How it showed

A lost folder was replaced by an older plain copy, and the scheduled backup ran before the restore. It exited with 0, and removed the only backup of the later writes and of a legal hold.

## Cause

A head was believed if it had the line's origin, and a copy has the same.

## Fix

Under `format-9`, a line also has its head's revision, its claim and the end of its log. A head that has not passed that place is named and carried forward, and nothing expires, unless it has just what was backed up.

Earlier builds would refuse such a catalog, so until then the line's image must do. It shows another life of the name, an older commit stamp, or a log entry that the head lacks. It cannot tell if the later state was all indexed and the copy has been written to since.

## Cost

After such a recovery, a namespace that the original had only opened, and that the copy has changed before its first backup, is refused too. Without `format-9`, a backup reads one more image for each namespace that has changed. After 32 more claims, a head no longer shows where it came from.
