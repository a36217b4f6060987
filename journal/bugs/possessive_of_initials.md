# Under the legal tokenizer, the phrases `the US's` and `the U.S.'s` did not find each other

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_legal_phrase_finds_the_possessive_of_initials_with_or_without_their_periods` in `crates/api/tests/wire/filters.rs`

## How it showed

An independent tester of the clients stored 34 citations in three spellings each, and searched for each spelling as a phrase.

## Cause

The last period of `U.S.'s` parts the `s` from the initials, while `US's` is one word, like any other possessive.

## Fix

A query is also read with such an `s` joined to its word, and with a small `s` parted from a word in capitals. No token changes, since to join them would hide `the S.E.C.'s rule` from a search for `S.E.C.`
`ContainsAllTokens` and `ContainsAnyToken` look for a parted possessive as a phrase, because its lone `s` would match every `S. Ct.` BM25 takes the best reading. These three were mended after an independent tester of text search had found that they missed too.

## Cost

A query with a possessive has up to two more readings, and is charged for them. Without English stemming, BM25 of `SEC's` also scores a lone `SEC` or `s`, as that of `S.E.C.'s` always did.
