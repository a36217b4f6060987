# A `Fuzzy` that ignored case took a final sigma for an edit

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_fuzzy_text_can_ignore_the_case_of_a_letter_that_has_two_small_forms` in `crates/model/src/text/tests/`

## How it showed

On a real node, `ΟΔΟΣ` at a distance of 0 did not find `οδος`, though `IGlob` did. It now does.

## Cause

Each letter was lowered, and `Σ` has two small forms.

## Fix

A letter is first made a capital, if that is one letter. The test fails without that.

## Cost

One more look-up for each character outside ASCII.

## Attempts to break it

Someone else read the fix, and ran nothing against it. Keyword searches had [the same fault](tokens_lowered_by_letter.md).
