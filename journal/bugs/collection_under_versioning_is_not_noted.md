# Versioning goes unnoticed if files were only deleted while it was on

- **Status:** open
- **Harm:** security
- **Workaround:** If versioning has ever been on, list the old versions in the bucket and delete them.
- **Found by:** an independent tester of the fixes
- **Test:** `no_erasure_is_certified_beside_versions_that_only_deletions_have_left` in `crates/freshet/tests/cluster/other_stores.rs`
- **Left:** All of it. The test is expected to fail.

## How it showed

A namespace was deleted, and versioning was on while the node collected its files. It was turned off, and the node restarted. `erase` certified the name, though a real bucket would have kept every file.

## Cause

A node learns of versions from the replies to its PUTs, and leaves [the note](purge_is_blind.md) only before a write or at a purge.

## Why it is open

No fix has been tried. Asking for the note before each deletion would help only if some PUT happened to come first, since Freshet reads no version from S3's reply to a deletion. It would also use up the three reads that a process has for this.
