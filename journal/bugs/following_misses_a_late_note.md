# A write whose change note was late reached no following backup

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_write_whose_note_is_late_is_in_the_backup` in `testing/simulation/tests/scenarios/following.rs`, and `a_change_whose_note_is_late_is_found_by_a_poll_that_went_on_meanwhile` and `a_cursor_finds_each_change_once_however_it_is_dated` in `crates/storage/src/changes/fault_tests.rs`

## How it showed

An idle node took a write, and its note could not be stored for 18 s. The write then got its 200. The backup reported a lag of 8 s, and a restore that vouched for the write lacked it.

## Cause

A name kept the date of its change however late its note landed. A reader had meanwhile seen only a closed note, had moved on, and then dropped the name as too old.

## Fix

There are [two](../notes-by-numbers.md), and either would do for a backup.

- The backup takes whatever a note has gained since it last read that, however it is dated. This holds for older nodes too.
- A client's poll has only a time. So a node dates a change anew if the first note to cover it lands over a second later.

## Cost

The node asks no more of a slow store, unless one PUT takes over 30 s. A backup that starts visits again what changed in the two minutes before.
