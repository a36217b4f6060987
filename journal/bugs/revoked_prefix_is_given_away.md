# A new tenant silently got a revoked tenant's prefix and rows

- **Status:** fixed
- **Harm:** security
- **Test:** `a_name_stands_for_its_tenant_only_while_one_of_its_keys_is_in_force` and `a_reused_name_and_prefix_reach_no_rows_and_a_handover_reaches_them_all`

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

## Since then

[A tenant is now an id](../tenant-ids.md), and handovers are no longer counted. The first tests went with that mechanism.
