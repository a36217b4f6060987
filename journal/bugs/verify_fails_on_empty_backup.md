# `verify` failed on a backup of no namespaces

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the promises
- **Test:** `a_backup_of_no_namespaces_is_sound_but_restores_nothing` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

`backup` exited with 0, and `verify --backup` with 1: "the backup holds no such namespace".

## Cause

It chose its lines as a restore does, which refuses to do nothing.

## Fix

It calls that backup sound, and says that it holds no namespaces. A restore from it still fails.
