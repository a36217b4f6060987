# A revoked key's clients kept its tenant's connections

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_revoked_keys_clients_give_up_their_tenants_connections` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An independent tester of keys found it. The clients of a revoked key went on asking. The tenant's new key got a 429 for
`max_connections` for as long as they did.

## Cause

A connection counted against its tenant until it closed, and each 401 renewed its idle time.

## Fix

A 401 closes a connection that is counted.

## Cost

None.
