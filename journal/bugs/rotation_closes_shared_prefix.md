# Rotating a key that allowed overlaps closed its prefix to the others who shared it

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of `format-8`
- **Test:** `a_further_key_allows_overlaps_just_if_all_its_customers_keys_do` in `crates/server/src/keys/tests/tenants.rs`

## How it showed

`labs` had `a-b-` with `--shared`, within `outer`'s `a-`. After `freshet key labs --prefix a-b-`, `outer` got a 403 for those names.

## Cause

A prefix is closed to a shorter one once any entry for it does not allow overlaps, and a further key never did.

## Fix

A further key allows them if all of its customer's keys do. If only some do, the prefix was closed already, and to allow them could open names to a key with more access.

## Cost

None.
