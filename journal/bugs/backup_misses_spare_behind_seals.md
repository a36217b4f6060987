# Two more readers of the log missed an entry's spare key

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the known issues
- **Test:** `a_backup_has_an_entry_whose_spare_key_is_behind_two_seals` and `the_receipts_of_an_unloaded_log_are_whole_though_an_entry_has_only_its_spare_key` in `testing/simulation/tests/scenarios/backups.rs`

## How it showed

An entry beside a seal had lost its first key. Once a late seal took that, a backup left the sound namespace out (`backup_misses_spare_behind_seals`, seed 9000000000000700180).
A deletion missed the entry's receipts, so a resend brought the namespace back (`receipts_miss_spare_key`).

## Cause

Each judged a slot from listed sizes by a rule of its own.

## Fix

`log/listed.rs` is the one judge of a listed slot, and believes no seals in one that the head knows to be filled. The backup's own reader is gone. A committed entry's spare is tried whatever became of its other keys.

It was tested [without the fix](../tests-without-their-fixes.md) too.
