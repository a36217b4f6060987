# After one slip in the key file, the tool's advice opened a departed customer's rows

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of rights and keys
- **Test:** `no_name_is_resolved_while_an_entry_is_unsound` in `crates/server/src/keys/tests/tenants.rs`

## How it showed

A second `smith` had its entry spoiled by a hand edit. `freshet key smith` saw only the first one's revoked key, and advised `--tenant smith`.

## Cause

The directory of names dropped unsound entries in silence.

## Fix

While an entry is unsound, no name is resolved, and the refusal names the entry. `--new-tenant` and `--tenant ID` still work, as does revoking.

## Cost

A further key by name has to wait until the file is mended.
