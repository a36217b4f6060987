# Erasing a tenant also erased one whose prefix lay within its own

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a developer, by reading
- **Test:** `erasing_a_tenant_spares_another_whose_prefix_lies_within_its_own` in `crates/freshet/tests/cluster/erasure.rs`

## How it showed

`freshet erase --prefix acme-` included `acme-labs-1`, which belonged to another tenant, and which no key to `acme-` could reach.

## Cause

The command went by names alone.

## Fix

It asks a node which tenants have had which prefixes, at `/admin/prefixes`. If its own prefix is a tenant's, it spares and names the others' namespaces. `freshet backups erase` does the same, by the claims in its archive.

A tester of this fix found that it ignored handovers. It erased a tenant that had been given an inner prefix
(erase_takes_spun_off_tenant), and spared rows that were inherited (erase_spares_inherited_rows). Only the holders since
the last handover now count, and one stranger among them spares a prefix.

## Cost

One more call for admins, and one listing for each command.
