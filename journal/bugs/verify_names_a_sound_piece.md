# `verify --backup` named a sound object in place of the damaged one

- **Status:** partly fixed
- **Harm:** broken promise
- **Found by:** an independent tester of backups
- **Test:** `verify_names_the_damaged_piece_of_a_large_file` in `crates/freshet/tests/cluster/backup_safety.rs`
- **Left:** Pieces have no checksums of their own. If the bad block spans two, both are named, joined by "or": `verify_names_only_the_damaged_piece_of_a_block_that_spans_two`. The tester's script damages such a block, and still exits with 1.

## How it showed

Four bytes were changed in the last piece of a segment. `verify` named the first, and the manual says to delete what it names.

## Cause

The joined pieces were checked under the first one's key.

## Fix

A check names the pieces that hold the bad block, and a piece that is cut short is named as it is read. A block that spans two pieces names both, and a log entry all of its own.
