# A token's holder could loosen its filter with `Freshet-Tenant`

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of access
- **Test:** `no_header_changes_the_tenant_of_a_token` in `crates/freshet/tests/cluster/tokens.rs`

## How it showed

A token of an `--all-namespaces` key hid one matter by its full name. With the header, its holder got that matter's rows.

## Cause

The header narrowed a token's grant as it does a key's. `$namespace` then had plain names, so the negated test of a full name passed every row.

## Fix

A token's tenant is settled when it is made. The header may name only that one, and any other gets a 403.

## Cost

A holder that picked a tenant by the header needs a token that was made with it.
