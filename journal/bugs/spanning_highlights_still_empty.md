# Some matches that span fragments still had no highlight

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of fixes
- **Test:** `filters_that_match_only_in_several_sentences_are_highlighted` in `crates/freshet/tests/cluster/text_edges.rs`

## How it showed

A row was found by words in one paragraph, or by an `And` of two filters, and its highlight was `[]`.

## Cause

Tests that read the row were never located, and only single tests were asked whether one fragment holds them.

## Fix

Those are located too, and the whole filter is asked as well.
