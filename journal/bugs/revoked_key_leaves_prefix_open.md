# A revoked read key opened another tenant's prefix to its tenant's write key

- **Status:** fixed
- **Harm:** security
- **Test:** `no_key_opens_another_tenants_prefix_to_the_other_keys_of_its_name` in `crates/server/src/keys/tests.rs`

## How it showed

An independent tester of keys found it. `acme` got a read key for `acme-labs-`, which was then revoked. Its write key
for `acme-` could delete the namespaces of `labs`.

## Cause

A longer prefix was open to every key of a name if any entry of that name had it, whatever that entry's access.

## Fix

Only a key's own entry opens a longer prefix to it. That covers expired keys and live read keys too.

## Cost

A key that relied on another entry of its tenant must list the longer prefix itself.
