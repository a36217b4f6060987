# A token's scores told how many hidden rows have a word

- **Status:** fixed
- **Harm:** security
- **Test:** `a_tokens_scores_count_only_the_words_of_its_own_rows` in `crates/freshet/tests/cluster/tokens.rs`

## How it showed

The same rows scored 1.42 with a token, and 0.21 in a namespace that had only them.

## Cause

`BM25` counted words and lengths in the whole namespace.

## Fix

It counts them [among the rows that pass the token's filter](../filter-tokens.md#scores).
