# Under the legal tokenizer, initials after an opening single quote were not found

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `initials_in_single_quotes_are_read_as_in_double_quotes` and `an_s_after_punctuation_is_a_possessive_unless_it_begins_a_quotation` in `crates/model/src/text/tests/`

## How it showed

An independent tester of the clients stored `The court read ‘U.S. citizen’ narrowly.` Neither a token filter nor BM25 found `U.S.` in it, and a delete by the negated phrase removed the row.

## Cause

Every single quotation mark was taken for an apostrophe inside a word, so the letter after it began no initials. Likewise a closing one kept the last letter of `‘U. S. C’` apart.

## Fix

The mark is an apostrophe only after a letter or digit, or in a possessive such as `Inc.'s`. After the last initial it is one only if a letter follows. The tokens, the [marks](phrase_misses_its_text.md) and a query's other readings share these two tests.

## Cost

`legal` indexes have version 6, and are rebuilt by themselves [as before](small_promises.md).

## Attempts to break it

An independent tester of text search found that the fix [joined some possessives to the next initials](possessive_joins_next_initials.md), and that `…‘S.E.C. rules’` was still missed. Both are mended.
