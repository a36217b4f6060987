# Revoking a key twice stopped every key of a node that had mounted the file

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes to loads, purges and keys
- **Test:** `a_revocation_reaches_a_key_file_that_is_mounted_by_itself` in `crates/freshet/tests/cluster/key_records.rs`

## How it showed

The second `keys revoke` exited with 0, and the node gave every tenant a 401 until its restart.

## Cause

[A revocation is made in place](revocation_misses_a_mounted_key_file.md) only if the file keeps its length. The second dropped the first's padding. So did a first one drop a comment after `access`, and carriage returns. No release had this.

## Fix

A revoked entry is left alone, and comments and line ends are kept.

## Cost

None. An entry with no checksum still gains one, so its revocation replaces the file.
