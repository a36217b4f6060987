# A revoked key's idle connections kept its tenant's places

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of keys
- **Test:** `a_revoked_keys_connection_that_shows_no_key_any_more_gives_up_its_tenants_place` in `crates/freshet/tests/cluster/revocation.rs`

## How it showed

A revoked key's clients kept their pool open and asked nothing. The tenant's only valid key got a 429 for 124 s, and
for as long as was tried if health checks went over those connections.

## Cause

A connection gave up its place only at its next 401.

## Fix

Each connection already checks its time limits every 5 s. It now also looks up the key of its last request. If that is
revoked, expired or gone, the connection counts as one that has shown no key.

## Cost

One lookup for each connection every 5 s. Such a connection is closed after 20 s without a request, in place of 120 s,
also if it is a proxy's.
