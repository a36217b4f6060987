# After one damaged catalog, a partial backup destroyed the other namespaces' backups

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of backups
- **Test:** `a_damaged_catalog_is_named_and_costs_no_namespace_its_backups` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

One bit of the newest catalog was flipped. `backup --prefix acme- --keep 3s` exited with 0, and removed every object of the other tenants.

## Cause

A damaged catalog counted as an empty one, so that it would not stop later backups. Nothing was carried forward.

## Fix

A backup carries forward from the newest catalog that can be read. While any is damaged, no command removes anything, and each names it and exits with 1 (`history.rs`).

## What it costs

The archive grows until an operator deletes that catalog. It does not expire, since it may be the only one to name a namespace.
