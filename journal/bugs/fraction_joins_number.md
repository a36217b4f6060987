# Under the legal tokenizer, `59½` has the word `591⁄2`

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_fraction_is_not_joined_to_the_number_before_it` in `crates/model/src/text/tests/`

## How it ended

It was closed by [indexing every reading](../every-reading.md). The gap before a fraction is open, and so is the slash of `1/2`. So `59½` has the tokens `59`, `1⁄2` and `591⁄2`. The sections below tell of the tokenizer that guessed.

## How it showed

A query's plan showed that token, in a script of an independent tester of the clients. So neither `59` nor `59 1/2` could find `age 59½`.

## Cause

NFKC spells a fraction with plain digits, and with a slash that parts no words.

## What failed

A fix set each fraction apart and gave it a plain slash. An independent tester of words found that `½` then missed `1⁄2`, its own normal form, and `NE¼` missed `NE1⁄4`. It also matched `§ 1.2`, and any of its tokens matched `May 1`. `ae91e24a` answered all of those rightly.
To part at every fraction slash would mend only the first, since nothing says where the fraction of `591⁄2` starts. So the fix was undone. `a_fraction_is_one_word_and_the_same_as_its_normal_form` keeps those cases.

## Attempts to break it

Once every reading was indexed, an independent tester made random texts of such pieces, under seven sets of options. Each text was found by its own phrase and words, and every answer, score and highlight was the same in the tail and in segments.
