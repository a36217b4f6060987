# A line break ends a sentence, though the line was only wrapped

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_sentence_goes_on_across_a_wrapped_line`

## How it showed

It was found beside [hyphenated_word_in_no_fragment](hyphenated_word_in_no_fragment.md). Text from a PDF has a break after each printed line. `ContainsNear` with `"same": "sentence"` then misses words on two lines of one sentence, and a phrase across them gets no highlight.

## Cause

Unicode's rules end a sentence at every line break, and expect wrapped lines to have been joined.

## Fix

Under `legal`, a sentence goes on unless its line ends with a stop, or a blank line follows. That is the tokenizer's rule elsewhere too: it ends a sentence only where that is certain.
The price is that a heading or a list with no stops joins the sentence after it, which can so span what `paragraph` counts as several. The default tokenizer keeps Unicode's rules.

Going on only before a small letter would still have cut before every name and defined term, such as `Tenant`.
