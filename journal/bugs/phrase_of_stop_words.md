# A legal phrase of stop words whose letters could be one name made the query panic

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_phrase_of_stop_words_matches_by_the_reading_that_joins_its_letters` in `crates/api/tests/wire/text_filters.rs`

## How it showed

With `legal` and `remove_stopwords`, the phrase `A. A the` got a 500 from a real node that held `the AA batteries`. The node went on serving. The case now finds that row.

## Cause

One [reading](two_initials_before_a_word.md) of the phrase had the token `aa`, and the other had none. Matching takes the first token of each.

## Fix

A reading that has no token is left out.

## Cost

None.

## Attempts to break it

Someone else ran 1,200 random filters on real processes. One, `U. S` with a `max_token_length` of 1, made `9fc89dfd` panic. None did so after the fix.
