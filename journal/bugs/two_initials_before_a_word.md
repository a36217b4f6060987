# The legal tokenizer left two spaced initials apart if the second had no period and a word followed

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `the_legal_tokenizer_joins_initials_however_they_are_spaced_and_whatever_their_letters` in `crates/model/src/text/tests.rs`
- **Left:** Other such pairs outside a citation stay two words, so the phrase `N.Y. courts` does not find `N. Y courts`. `two_spaced_initials_without_the_last_period_are_one_word_before_any_other` is expected to fail.

## How it showed

`U. S courts` did not find `U.S. courts`, nor `410 U. S at 113` `410 U.S. at 113`. Both now give the same tokens.

## Cause

Such letters have the shape of `A sold to B. C sued`, in which they must stay apart.

## Fix

They are joined after a number, as in a citation, and if they are `U. S`.

## Cost

None beyond that of [small_promises](small_promises.md): it is the same new version of the index.

## What failed

No rule of spacing or case tells `N. Y courts` from `B. C sued`. Joining both would hide `B` and `C` from a search.
