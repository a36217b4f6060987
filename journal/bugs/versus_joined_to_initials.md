# The legal tokenizer joined the `v.` of a caption to the initials before it

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `the_v_between_parties_is_not_joined_to_their_initials` in `crates/model/src/text/tests.rs`
- **Left:** Where a caption is all in capitals or all in small letters, its `V.` is still joined to initials other than those of 28 common parties. So `J.E.B.` does not find `J. E. B. V. ALABAMA`, which has the shape of `D. M. V. RECORDS`. `the_v_of_a_caption_in_capitals_stays_apart_from_any_initials` is expected to fail.

## How it showed

An independent tester of the clients stored `U. S. v. Nixon`, which had the word `usv`. BM25 of `U.S.` and the phrase `US v. Nixon` missed it, and a delete by a negated filter removed it.

## Cause

Only the first of some initials was tested for standing between parties. A later `v.` passed for one more initial, as it did in `U.S.v.Nixon`, `Roe v.U.S.` and `12 U. S. v. 50 Acres`.

## Fix

A small `v` after a capital ends the initials, however they are spaced. So does either `v` after those of a common party, such as `U. S.`, `N. L. R. B.` or `B. V.`, except in `U. S. V. I.`

## Cost

The tokens change within version 6 of `legal` indexes, which no release had. Case is now evidence, so a query in small letters, `j. e. b. v. alabama`, has other tokens than `J. E. B. v. Alabama`.
A token filter finds it all the same if the `v.` has a space before it. BM25 scores only its other words.

## What failed

No rule can finish this. `A. B. V. SMITH` is a case of A. B. against Smith, or a person with three initials. To part every such `V.` would hide `H. I. V.`, `D. M. V.` and those people from their own initials.
