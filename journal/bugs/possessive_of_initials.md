# Under the legal tokenizer, the phrases `the US's` and `the U.S.'s` do not find each other

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_legal_phrase_finds_the_possessive_of_initials_with_or_without_their_periods` in `crates/api/tests/wire/text_filters.rs`

## How it ended

It was closed by [indexing every reading](../every-reading.md). The gap before the `s` is open. The joined token keeps its apostrophe, so `DOJ's` does not match `DOJ, S. Rep.` The sections below tell of the tokenizer that guessed.

## How it showed

An independent tester of the clients stored 34 citations in three spellings each, and searched for each spelling as a phrase.

## Cause

The last period of `U.S.'s` parts the `s` from the initials, while `US's` is one word, like any other possessive.

## What failed

To join the `s` in the index would hide `the S.E.C.'s rule` from a search for `S.E.C.` So a fix read each query also with such an `s` joined to its word, and with a small `s` parted from a word in capitals. An independent tester of words found three faults in it that `ae91e24a` did not have:

- A quoted `'S'` passed for a possessive. With stemming, a delete by the phrase `Exhibit 'S'` removed every exhibit.
- The index knows no apostrophes, so `DOJ's` matched `DOJ, S. Rep.` and `LLC's` matched `LLC(s)`.
- `ContainsAllTokens` of `SEC's` read every row that had `Sec.` and `S.`, which took a debug build 30 s for 100,000 rows.

The second cannot be mended without reading the rows or marking apostrophes in the index, and a false match deletes rows that nobody named. So the fix was undone whole. `a_legal_filter_takes_no_other_s_for_a_possessive` keeps the cases of the first two.

## Attempts to break it

Once every reading was indexed, an independent tester made random texts of such pieces, under seven sets of options. Each text was found by its own phrase and words, and every answer, score and highlight was the same in the tail and in segments.
