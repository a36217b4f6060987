# A new tenant silently got a revoked tenant's prefix and rows

- **Status:** fixed
- **Harm:** security
- **Test:** `a_revoked_tenants_prefix_is_refused_to_another_tenant` in `crates/server/src/keys/tests/handovers.rs`

## How it showed

An independent tester of keys found it. `freshet key` gave `smith.` to a new tenant after the last one's key was
revoked. The new one read its rows. In undelete_reaches_last_tenant, it undeleted them.

## Cause

The check for overlaps passed over equal prefixes, which tenants may share on purpose.

## Fix

A prefix that a revoked or expired key has passes to a new name only with `--allow-overlap`. Nodes guard
[that of a deleted entry](prefix_opens_at_restart.md).

## Cost

None.
