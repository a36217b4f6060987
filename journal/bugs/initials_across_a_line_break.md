# Under the legal tokenizer, a citation that wrapped between two initials was not found

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `any_initials_are_one_word_across_a_line_break`, `a_cited_code_is_one_word_across_a_line_break` in `crates/model/src/text/tests/`; `a_legal_query_finds_the_wrapped_text_that_it_was_copied_from` in `crates/api/tests/wire/text_filters.rs`

## How it ended

It was closed by [indexing every reading](../every-reading.md). Other initials were still parted by a line break. Any white space after their periods is now an open gap. The sections below tell of the tokenizer that guessed.

## How it showed

An independent tester of the clients stored `42 U. S. C. § 1983` with a line break before the `C.`, as PDFs give it. Neither the phrase nor BM25 of `U.S.C.` found it.

## Cause

Only spaces counted as a gap between initials.

## Fix

Line breaks and tabs count too inside `U. S. C.` and `C. F. R.`, between a title's number and a section sign. Such letters are [marked as in doubt](phrase_misses_its_text.md), so a token filter still finds them apart.

## Cost

The tokens change within version 6 of `legal` indexes, which no release had.

## What failed

No rule can finish this. A line that ends with `Schedule A.` before the heading `B. Payment` has the very shape of a wrapped `A. B. Payment`. To join them would hide `Schedule A` in most contracts that letter their headings.

A wider fix joined any letters between two numbers. An independent tester of words found that it made one word of `5 p.m.` and the `A.` of a transcript's next line, `A. 6, I think`, and likewise of a heading's letter, which `ae91e24a` did not. It also joined 16 known names anywhere, which has the same fault: an address that ends with `S.E.`, before the heading `C. Notices`. Both rules were undone, and the test keeps those cases.

## Attempts to break it

Once every reading was indexed, an independent tester made random texts of such pieces, under seven sets of options. Each text was found by its own phrase and words, and every answer, score and highlight was the same in the tail and in segments.
