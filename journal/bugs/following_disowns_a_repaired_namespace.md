# A following backup refused a namespace that was repaired from it

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_namespace_that_is_repaired_from_a_following_backup_is_backed_up_again` in `testing/simulation/tests/scenarios/following.rs`

## How it showed

A namespace was removed by hand, restored and written to. From then on the backup said that another cluster had backed it up, and lacked the write.

## Cause

A restored namespace may not take the place of a line that was taken after its restore began. The time of the last catalog stood for that, but a following backup repeats every line every few seconds without looking.

## Fix

The backup remembers when it really took each line from this cluster. If that was before the restore's swap, the restore succeeds it. After a restart, the time up to which the last catalog has that name serves, if that followed the same bucket.

Two simpler rules were rejected, since each lets a drill take over the backups of a cluster that is alive. One asks only whether the image has changed. The other trusts any catalog with the same URL, which two stores can share.

## Cost

A time for each namespace, in memory. If the backup is restarted during the restore's upload, and the name is then written to before it is next visited, it is still refused and reported.
