# A filter ignored a word that was too long to index

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_query_cannot_be_filtered_by_a_word_that_is_too_long_to_index` in `crates/api/tests/wire/text_filters.rs`

## How it showed

In a review, a filter for `commit` and a SHA-1 returned every commit.

## Cause

A SHA-1 has 40 characters, and `max_token_length` is 39. Queries dropped such words as documents do, and only a write refused them.

## Fix

Every token filter refuses such a word with a 400 that names the option. `BM25` still takes it, and scores it like any word that no row has: its text is often a whole question from an end user, and it selects no row that the other words would not.

## Attempts to break it

An independent tester gave the long word in a phrase, as a prefix, as an alternative of `ContainsNear`, and in a filter that ranks or is computed. Each got a 400. A short prefix does not find the long word, which is not indexed.
