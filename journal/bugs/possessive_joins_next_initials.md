# Under the legal tokenizer, the `s` of some possessives was joined to the next initials

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `an_s_after_punctuation_is_a_possessive_unless_it_begins_a_quotation` in `crates/model/src/text/tests/`

## How it showed

An independent tester of text search stored `It was the “Tenant”’s. J. Doe left`. The phrase `J. Doe` missed it, and a delete by the negated phrase removed it. So it was after `Acme®’s.`, `Acme™’s.` and `Yahoo!'s.` This was a regression of [another fix](initials_after_single_quote.md), and no release had it.

## Cause

That fix knew a possessive only after a letter, a digit, a period or a bracket. After anything else the apostrophe passed for an opening quotation mark, so `s. J.` were initials.

## Fix

An `s` is a possessive after any closing punctuation that is attached to a word, unless it goes on as `S.E.` does or is a capital after a small letter.

## Cost

The tokens change within version 6 of `legal` indexes, which no release had.
