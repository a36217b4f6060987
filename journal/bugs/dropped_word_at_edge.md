# A dropped word at the end of a phrase stood for no word, so a delete of `not guilty` removed `guilty`

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_dropped_word_stands_for_one_word_at_the_ends_of_a_phrase_too` and `a_write_cannot_be_filtered_by_a_text_that_loses_a_stop_word` in `crates/api/tests/wire/text_filters.rs`

## How it showed

With `remove_stopwords`, `ContainsNear` of `found` and `not guilty` within 0 found and deleted `found guilty`, and missed `found not guilty`. The case now passes: the query is right, and the delete is refused.

## Cause

A phrase began at its first kept token and ended at its last. And the check that a write loses no word looked only at their lengths.

## Fix

An index knows neither dropped words nor where a text ends. So it finds the rows in which the kept tokens are near enough, and `ValueTest::Phrases` tests the whole phrases on those rows' text.
A write whose filter or condition loses a stop word, anywhere in its text, gets a 400. A prefix is not dropped, so it may be one.

## Cost

A phrase that starts or ends with a dropped word reads, and analyses twice, each row that has the rest. Other phrases cost what they did. No format changes.

## Attempts to break it

Its script passes on a release build. A thousand random sequences and `ContainsNear` filters, with stop words and overlong words anywhere, agreed with brute force on arrays of texts, before and after waiting for the index.
Each row had a highlight, which marks the kept words alone. In a fragment that matched, it also marked them at an end, where there is no word for the dropped one to stand for, which is [fixed](highlight_marks_too_much.md). Four such filters were refused in each of the three conditions and in `patch_by_filter`.
