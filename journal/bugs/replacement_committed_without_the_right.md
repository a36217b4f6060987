# A key that may not delete could commit another key's replacement

- **Status:** fixed
- **Harm:** security
- **Test:** `a_key_that_may_not_delete_cannot_commit_another_keys_replacement` in `crates/freshet/tests/cluster/import_load.rs`

## How it showed

Given the id of a replacing load, a `--no-delete` key of the same tenant committed it, and the old rows were gone.

## Cause

Only `begin` checked the right, and a load does not belong to a key.

## Fix

The commit checks it too. The load stays for a key that may.
