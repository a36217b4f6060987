# The legal tokenizer joined the `v.` of a caption to the initials before it

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `the_v_between_parties_is_not_joined_to_their_initials` in `crates/model/src/text/tests.rs`; `a_legal_phrase_finds_a_caption_in_any_case` in `crates/api/tests/wire/filters.rs`
- **Left:** Where a caption is all in capitals or all in small letters, or has no space beside its `v.`, that letter is still joined to the initials. So `J.E.B.` does not find `J. E. B. V. ALABAMA`, which has the shape of `D. M. V. RECORDS`, and `U.S.` does not find `U.S.v.Nixon`. Nor do `R. v. Smith` and `R.v. Smith` find each other, as they did before the fix. `the_v_of_a_caption_in_capitals_stays_apart_from_any_initials` and `the_v_of_a_caption_without_spaces_stays_apart` are expected to fail.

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
