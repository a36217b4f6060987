# A gap in the key file gave a revoked key the next entry's rights

- **Status:** fixed
- **Harm:** security
- **Test:** `no_gap_in_a_key_file_revives_a_revoked_key` in `crates/server/src/keys/tests.rs`

## How it showed

An independent tester of keys found it. A read key was revoked, and the lines from after its hash to after the next
entry's were lost. It then worked as an admin's.

## Cause

Revoking removed the entry's checksum, and wrote no new one.

## Fix

Revoking writes the checksum of the revoked entry as its first value, even if it had none.

## Cost

None. An entry that an earlier build revoked gets its checksum when it is revoked again.
