# A match that spans fragments gets no highlight

- **Status:** open
- **Harm:** wrong answer
- **Found by:** a tester of earlier reports
- **Test:** `a_match_in_two_sentences_is_highlighted` in `crates/freshet/tests/cluster/text_edges.rs`
- **Left:** all of it

## How it showed

A row was found by a phrase across a line break, or by words in two sentences, and its highlight was `[]`.

## Cause

By the tester's reading, each fragment is tested as a whole document.

## Fix

None has been tried.
