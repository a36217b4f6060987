# A line break ends a sentence, though the line was only wrapped

- **Status:** open
- **Harm:** wrong answer
- **Test:** `a_sentence_goes_on_across_a_wrapped_line`

## How it showed

It was found beside [hyphenated_word_in_no_fragment](hyphenated_word_in_no_fragment.md). Text from a PDF has a break after each printed line. `ContainsNear` with `"same": "sentence"` then misses words on two lines of one sentence, and a phrase across them gets no highlight.

## Cause

Unicode's rules end a sentence at every line break, and expect wrapped lines to have been joined.

## Options

Neither was built.

| Option | Why not yet |
|---|---|
| Go on if the next line starts with a small letter | It still cuts before every name and defined term, such as `Tenant` |
| Go on unless the line ends with a stop, or a blank line follows | Headings, lists and tables become one sentence. A sentence would then span paragraphs, so the documented meaning of a paragraph must change with it, for texts that are served rightly today |
