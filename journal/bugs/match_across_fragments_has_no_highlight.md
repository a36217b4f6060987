# A match that spans fragments gets no highlight

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** a tester of earlier reports
- **Test:** `a_match_in_two_sentences_is_highlighted` in `crates/freshet/tests/cluster/text_edges.rs`

## How it showed

A row was found by a phrase across a line break, or by words in two sentences, and its highlight was `[]`.

## Cause

Each fragment was tested as a whole document.

## Fix

A token test that the value passes, but none of its fragments, is located in the whole value. The fragments that have a part of it come after all others. Each token filter is thus tried on a fragment up to twice.
