# A revocation did not reach a key file that a container had mounted by itself

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_revocation_reaches_a_key_file_that_is_mounted_by_itself` in `crates/freshet/tests/cluster/key_records.rs`

## How it showed

With the one file mounted, new keys worked, but a revoked key still read after ten seconds. `keys list` called it revoked.

## Cause

`freshet key` appends, but `keys revoke` renamed a new file over the old, which the mount kept.

## Fix

Revoking keeps the entry's length, and writes only the bytes that differ. For whatever still replaces the file, such as an editor or the revocation of an entry with no checksum, a node takes a file that has lost its last link for unreadable.

That guard alone was proposed. Each revocation would then have stopped every key until the container's restart.

## Cost

A node that is left on a replaced file now refuses all its keys, and says why.
