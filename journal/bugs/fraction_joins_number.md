# Under the legal tokenizer, `59½` had the word `591⁄2`

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_fraction_is_not_joined_to_the_number_before_it` in `crates/model/src/text/tests.rs`

## How it showed

A query's plan showed that token, in a script of an independent tester of the clients. So neither `59` nor `59 1/2` could find `age 59½`.

## Cause

NFKC spells a fraction with plain digits, and with a slash that parts no words.

## Fix

A fraction is set apart and gets a plain slash.

## Cost

The tokens change within version 6 of `legal` indexes, which no release had.
