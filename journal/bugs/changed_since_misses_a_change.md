# A poll missed a killed restore, a lost note, and what was written while a clock was back

- **Status:** partly fixed
- **Harm:** wrong answer
- **Found by:** the author of the change notes, by reading
- **Test:** `a_restore_that_is_killed_at_its_swap_is_found_by_a_poll` in `testing/simulation/tests/scenarios/following.rs`, and `the_loss_or_rollback_of_a_note_shows_though_its_process_has_gone`, `a_node_tells_a_poll_of_its_last_note_so_that_even_the_loss_of_all_shows` and `no_change_is_dated_before_a_poll_though_the_clock_has_gone_back` in `crates/storage/src/changes/fault_tests.rs`
- **Left:** A poll can miss a change if the bucket loses all the last notes of a process that has gone, or on a folder if a process restarts while the clock is back.

## How it showed

All three were known from the start. A following backup then lacked the change for up to a day, with a healthy lag.

## Cause

A restore stored its note after its swap. Nothing showed that a note had been there. And on a folder, no store corrects the clock by which changes are dated.

## Fix

- A restore does as a node does: a marker and an open note come before its swap.
- Each note names the one before it, a process ends with a note that has no names, and a node tells a poll of its last. A reader that finds a gap takes every namespace. [The design](../notes-by-numbers.md) has the options.
- A node dates no change before a poll that it has answered.

## Cost

A node makes one more PUT whenever it falls idle. A restore makes a round trip more for each namespace, and one note for all of them where it made one for each.

Two faults together can still hide a change from a poll: the loss of all of a process's last notes once it has gone, or on a folder, a restart while the clock is back.
