# The legal tokenizer joined two letters before any capitalised word, so a phrase could miss its own text

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `the_case_of_the_next_word_does_not_decide_whether_two_letters_are_joined` in `crates/model/src/text/tests/`

## How it showed

On real processes, `j. p morgan` and `J. P MORGAN` did not find `J. P Morgan`, and neither `to B` nor `C Corp` found `A sold to B. C Corp sued`. `2dae3d4` found them all.

## Cause

The fix of [two_initials_before_a_word](two_initials_before_a_word.md) took a capital in the next word as evidence of a name. A search ignores case, and a party's name can begin a sentence.

## Fix

That rule is undone. To miss the very words of a text is worse than to miss another spelling of them.

## Cost

`J.P. Morgan` does not find `J. P Morgan`, as at `2dae3d4`.
