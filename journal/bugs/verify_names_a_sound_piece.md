# `verify --backup` named a sound object in place of the damaged one

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of backups
- **Test:** `verify_names_the_damaged_piece_of_a_large_file` and `verify_names_only_the_damaged_piece_of_a_block_that_spans_two` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

Four bytes were changed in the last piece of a segment. `verify` named the first, and the manual says to delete what it names.

## Cause

The joined pieces were checked under the first one's key.

## Fix

Each piece ends in a checksum of its own. Pieces that an earlier build stored have none, so there a check names all that hold the bad block.
