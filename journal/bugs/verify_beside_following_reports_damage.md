# `verify` and `backups list` took a backup that had expired for a damaged one

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_check_keeps_its_backup_or_else_says_that_it_has_expired` in `testing/simulation/tests/scenarios/following.rs`, and `a_list_passes_over_a_backup_that_expires_meanwhile` in `crates/freshet/tests/cluster/backup_following.rs`

## How it showed

Beside a following backup, a check of twelve minutes called 7 of 40 namespaces `DAMAGED`. A list printed `UNREADABLE`, and exited with 1 (list_beside_following_fails).

## Cause

The latest backup there lasts for ten minutes. Neither command kept it, or looked whether it had gone.

## Fix

A check leaves a note under `readers/`, as a restore does. If it may not, and the catalog has gone, it says that the backup has expired. A list passes over a catalog that has gone, and so does a restore that is run again, which had the same fault.

## Cost

A check writes one small object. If it is killed, its backup stays for up to an hour more.
