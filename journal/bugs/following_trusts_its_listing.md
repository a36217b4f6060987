# A following backup did not copy a deleted object again

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_following_backup_warns_of_an_object_that_has_gone_from_its_archive_and_copies_it_again` in `testing/simulation/tests/scenarios/whats_new.rs`

## How it showed

The lag was healthy for up to a day, while the latest backup could not be restored.

## Cause

It keeps its listings of the archive, and visits only what has changed in the cluster.

## Fix

It [audits the archive](../following-backups.md#objects-that-leave-the-archive) every ten minutes.
