# The legal tokenizer joined the `v.` of a caption to the initials before it

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `the_v_of_a_caption_in_capitals_stays_apart_from_any_initials`, `the_v_of_a_caption_without_spaces_stays_apart`, `the_v_between_parties_is_not_joined_to_their_initials` in `crates/model/src/text/tests/`; `a_legal_phrase_finds_a_caption_in_any_case` in `crates/api/tests/wire/text_filters.rs`

## How it ended

It was closed by [indexing every reading](../every-reading.md). A `V.` in capitals or without spaces was still joined. The gaps around it are now open. The sections below tell of the tokenizer that guessed.

## How it showed

An independent tester of the clients stored `U. S. v. Nixon`, which had the word `usv`. BM25 of `U.S.` and the phrase `US v. Nixon` missed it, and a delete by a negated filter removed it.

## Cause

Only the first of some initials was tested for standing between parties. A later `v.` passed for one more initial, as it did in `U.S.v.Nixon`, `Roe v.U.S.` and `12 U. S. v. 50 Acres`.

## Fix

A small `v` after a capital and a space ends the initials.

## Cost

The tokens change within version 6 of `legal` indexes, which no release had. Case is now evidence, so a query in small letters, `j. e. b. v. alabama`, has other tokens than `J. E. B. v. Alabama`.
A token filter finds it all the same. BM25 scores only its other words. `I. v. fluids`, if it is so spaced, is read as a caption.

## What failed

No rule can finish this. `A. B. V. SMITH` is a case of A. B. against Smith, or a person with three initials. To part every such `V.` would hide `H. I. V.`, `D. M. V.` and those people from their own initials.

A wider fix also parted either `v` after the initials of 28 common parties, and a small one with no space before it. An independent tester of words found that it split `S.A.V.E.`, `U.K.V.I.` and `I.v. fluids`, and that a delete by `In re S.A.` removed `In re S.A.V.`, which `ae91e24a` did not. Both rules were undone, and the test keeps those cases.

## Attempts to break it

Another tester found that the fix parts `R. v. Smith` from `R.v. Smith`, which had both been misread alike. It stays, since spaced captions are far commoner, and the wider rule that mended this is the one that was undone.

Once every reading was indexed, an independent tester made random texts of such pieces, under seven sets of options. Each text was found by its own phrase and words, and every answer, score and highlight was the same in the tail and in segments.
