# The lag began at zero whenever a following backup started

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the operator's tools
- **Test:** `the_lag_after_a_restart_is_that_of_the_last_backup_or_else_has_no_value` in `crates/freshet/tests/cluster/backup_following.rs`

## How it showed

The metric said 5 s while a write of 25 s ago was in no backup. A process that kept restarting would never have raised the alert.

## Cause

Until its first catalog, it counted from the start of the process.

## Fix

It begins with what the latest catalog says, if that followed the same cluster. Otherwise the metric has no value until one is saved, for which the alert fires too. An ordinary backup does not count, since it may have left names out.

## Cost

One more listing and catalog are read at the start.
