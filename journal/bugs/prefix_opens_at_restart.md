# A restart let `acme-` read `acme-labs-`

- **Status:** fixed
- **Harm:** security
- **Test:** `a_deleted_entrys_prefix_passes_to_another_tenant_only_on_purpose_even_after_a_restart` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

The manual admitted it, and an independent tester of the known issues showed it. The entry for `acme-labs-` left the key
file. `acme-` got a 403 until the node restarted, and then read those rows. A new tenant that was given the deleted
entry's prefix read them at once.

## Cause

Only a running node remembered who had had a prefix, and only against shorter ones.

## Fix

Nodes save each tenant's prefixes under `prefixes/` in the bucket, and read them before they serve. A prefix whose
tenants have all left is also closed to a newcomer with the same or a longer one, unless its entry has `allow_overlap`.

## Cost

A node with a key file lists that folder at its start, and does not start if it cannot. Renaming a tenant takes
`inherits`. Entries that were deleted before the upgrade, or before any node could reach the bucket, are not known.

## It came back

An independent tester of rights and keys ran the same case on `dae61b6f`, and it showed. When tenants got ids, nodes had stopped making notes, on the view that no new entry would be in the shared space. But entries are written by hand too.

Nodes note each exclusive prefix again, present customers first, and after they have read the others' notes. A new note joins its prefix's last holders, so the count of handovers and its inference stay deleted.
`a_deleted_entrys_prefix_stays_closed_after_every_node_has_restarted` tests it. The cost is that of old: an entry that is renamed by hand needs `inherits`.
