# One customer's name kept another's key from being revoked

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of rights and keys
- **Test:** `no_name_keeps_another_key_from_being_revoked_even_beside_a_mistake` in `crates/server/src/keys/tests/tenants.rs`

## How it showed

A name with both kinds of quote is written between three quotes. No key between two such entries could be revoked. A name with `/*` and `*/` did the same.

## Cause

Revoking cut even a sound file into pieces, and the cutter took those marks for a block comment.

## Fix

Revoking works on the same pieces as loading, which is the whole file if that parses. A line that is TOML by itself opens no comment, so one mistake no longer costs the entries between such names. `freshet key` refuses a name with a control character, whose further lines could pass for entries.

## Cost

None.
