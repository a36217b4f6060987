# `--keep` destroyed the only backup of a lost cluster

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of backups
- **Test:** `the_schedule_of_a_lost_cluster_removes_nothing_until_the_new_one_is_restored` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

The bucket was lost, and an empty cluster was started at the same URL. The scheduled backup ran before the restore. It saved a backup of no namespaces, removed the older ones, legal holds included, and exited with 0.

## Cause

A name that the cluster's listing lacked counted as deleted. Nothing asked whether the archive was this cluster's.

## Fix

Each line of a catalog has its head's origin and generation. A name leaves the catalog, or gets other contents, only if its head descends from that one, or records a restore from this archive (`succession.rs`).
Otherwise it is named and carried forward, the status is 1, and no backup expires. That also covers a client that creates the name anew before the restore.

## What it costs

A namespace that is lost for good, removed by hand, or left out of a restore on purpose fails every backup until `backups erase` gives it up.

## What was rejected

A cluster's id in the catalog. Adopting a bucket changes it, and it says nothing of a cluster that is half restored.

An old copy of the bucket has the same origins, and [was dealt with later](old_copy_destroys_newer_backups.md).
