# A long word in NFD was never indexed

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients
- **Test:** `a_word_is_not_too_long_because_it_is_decomposed` in `crates/model/src/text/tests/languages.rs`

## How it showed

A Korean word of 17 characters, stored in NFD, was not found, and a delete under `Not` took its row.

## Cause

Its length was measured before it was composed.

## Fix

[The fix of partly composed words](partly_composed_word_is_missed.md) composes first. The test was written after that, and was not seen to fail.
