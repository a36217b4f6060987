# A branch that was made across tenants showed its source's name, or that tenant's id

- **Status:** fixed
- **Harm:** security
- **Found by:** reading the code
- **Test:** `a_branch_names_its_parent_only_to_a_key_that_reaches_that` in `crates/freshet/tests/cluster/tenant_ids.rs`

## How it showed

A key to all namespaces branched one tenant's `merger` into another's space. That tenant's metadata and listing then gave `merger` as the parent. A key with a prefix in the shared space got the full name, with the tenant's id. No row was reachable by it.

## Cause

Two places cut the id from the parent's name. Neither asked whether the key reaches that name, and a request for metadata carried its grant to the owner only if it was a tenant's.

## Fix

`Grant::show_parent` serves both. It leaves `branching` out unless the key reaches the parent. A `parent` of null would have kept the depth, but clients take the field for a string.

## Cost

Every request for metadata carries its grant. During an upgrade, an older node that routes one still leaves that out.
