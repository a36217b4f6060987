# One syntax error in the key file kept every revoked key working

- **Status:** fixed
- **Harm:** security
- **Test:** `a_key_is_revoked_by_a_file_that_is_unsound_missing_or_hanging` in `crates/freshet/tests/cluster/revocation.rs`; `a_mistake_of_syntax_costs_only_its_own_entry_and_keeps_no_revoked_key` in `crates/server/src/keys/tests.rs`

## How it showed

A key's entry was deleted, but a stray bracket or a comment in Latin-1 was left, or the whole file was deleted. The key went on working until a restart. All three cases now pass.

## Cause

Any failure to read or parse the file left the last keys in force.

## Fix

A file that is not TOML is cut at each `[[key]]`, and each piece is parsed alone. Bytes that are not UTF-8 are replaced. After three reads in a row that fail, or that take over 3 s, the file counts as empty.

## Cost

While the file is unreadable, its tenants are refused. Keys that were given as settings still work. One more thread.

## What failed

Nothing else was tried.

## Attempts to break it

On real processes, an entry whose lines or whose header are commented out with `#` is refused. A block comment and a stray header both gave too much: see [key_file_mistake_widens](key_file_mistake_widens.md).
On a release build from before these attempts, the case that first showed it passes.
