# Deletes still took rows for letters that were only neighbours

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of fixes
- **Test:** `no_row_is_deleted_for_letters_that_may_only_be_neighbours` and `a_sure_name_in_another_sentence_removes_no_doubt` in `crates/freshet/tests/cluster/text_edges.rs`

## How it showed

Under `same`, with a possessive, in full-width letters, and across a blank line.

## Cause

The fix of [legal_false_matches](legal_false_matches.md) guarded only the index's test, wanted a term of letters alone, and looked at the text as stored.

## Fix

It guards the exact test, ignores a possessive, and reads the normalised text. No name goes on after a blank line. One could still go on after a single line break, or before a surname, until writes [stopped trusting whole names](legal_false_matches.md).
