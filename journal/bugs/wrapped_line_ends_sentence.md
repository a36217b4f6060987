# A line break ends a sentence, though the line was only wrapped

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_sentence_goes_on_across_a_wrapped_line` and `sentences_are_the_same_wherever_a_line_is_wrapped`

## How it showed

It was found beside [hyphenated_word_in_no_fragment](hyphenated_word_in_no_fragment.md). Text from a PDF has a break after each printed line. `ContainsNear` with `"same": "sentence"` then misses words on two lines of one sentence, and a phrase across them gets no highlight.

## Cause

Unicode's rules end a sentence at every line break, and expect wrapped lines to have been joined.

## Fix

Under `legal`, a lone line break is turned into a space before sentences are found, so wrapping changes none. That is the tokenizer's rule elsewhere too: it ends a sentence only where that is certain.
The price is that a heading or a list with no stops joins the sentence after it, which can so span what `paragraph` counts as several. The default tokenizer keeps Unicode's rules.

Going on only before a small letter would still have cut before every name and defined term, such as `Tenant`.

The first fix judged each break apart, and ended a sentence between a period and a capital. An independent tester found that `Roe v.`, `Mr.`, `U.S.`, `J.` and `Inc.)` at a line's end then still cut theirs, and that a delete by `Not` of such a filter took the row.
One case of `a_sentence_ends_only_where_that_is_certain` had asked for that cut after `sold to DEF.` It now has a blank line there.
