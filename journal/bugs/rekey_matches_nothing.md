# A mistyped `--rekey` was ignored

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of backups, by reading
- **Test:** `a_rekey_that_matches_nothing_is_an_error` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

`--rekey kye-1=key-2` exited with 0, and the namespace stayed under `key-1`.

## Cause

Nothing asked whether a rule had applied.

## Fix

A restore first reads images until it has met each key that is named, and otherwise does nothing. A backup is saved, and exits with 1. `*` need match nothing.
