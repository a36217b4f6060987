# `Not` of a text with no tokens left nothing out

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `test_rows_cannot_be_left_out_by_a_text_that_has_no_tokens`

## How it showed

An independent tester asked for the rows without `§`, and got every row. So it is for a text of only stop words, such as `the will`.

## Cause

Such a text matches nothing. That was refused in a write, and for `Fuzzy` under `Not`, but not for a token filter under `Not`.

## Fix

It gets a 400 there too. A blank text still leaves nothing out, which is what an empty field of a search form means.

An overlong word in `BM25` still adds nothing. It only ranks, as a word that no row has does, and a pasted passage must not fail for one long address.
