# The token of a revoked key was logged as a stranger's

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of access
- **Test:** `the_token_of_a_revoked_key_is_refused_under_that_keys_name` in `crates/freshet/tests/cluster/tokens.rs`

## How it showed

Its 401 was logged with no key and no tenant, under a name of the shared space.

## Cause

A token of a key with no access gave no grant at all.

## Fix

It gives a grant with no access, as the key itself does.

## Cost

None.
