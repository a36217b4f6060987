# A word that a line's end divided had no highlight, and was in no sentence

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `no_fragment_ends_inside_a_word_that_a_hyphen_divides`

## How it showed

An independent tester searched for `agreement` under `legal`. It found a row with `agree-`, a line break and `ment`, but gave no highlight. `ContainsNear` with `same` uses the same fragments.

## Cause

The tokenizer joined the halves, but the line break still ended a fragment, and each fragment is searched alone.

## Fix

Under `legal`, two fragments are joined if a hyphen may divide a word between them.
