# Words whose stem is empty were never indexed

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_word_whose_stem_is_empty_is_its_own_token` in `crates/model/src/text/tests/languages.rs`

## How it showed

An independent tester of searches found nothing for about one common Greek or Tamil word in a thousand. The phrase `ίδια κεφάλαια` also returned `ξένα κεφάλαια`.

## Cause

The stemmer took the whole word for an ending, and an empty token means a dropped word.

## Fix

In every language, such a word is kept whole. A Greek one loses its accents, as a stem does. Older indexes are treated as in [partly_composed_word_is_missed](partly_composed_word_is_missed.md).
