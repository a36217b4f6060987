# A token's scores told how many hidden rows have a word

- **Status:** partly fixed
- **Harm:** security
- **Test:** `a_tokens_scores_count_only_the_words_of_its_own_rows` in `crates/freshet/tests/cluster/tokens.rs`
- **Left:** A token's holder can time its queries, and learn the names of attributes and of namespaces under its prefix.

## How it showed

The same rows scored 1.42 with a token, and 0.21 in a namespace that had only them.

## Cause

`BM25` counted words and lengths in the whole namespace.

## Fix

It counts them [among the rows that pass the token's filter](../filter-tokens.md#scores).

Whether a query scored words was at first decided by searching its JSON for `BM25`. Now [the binder](../envelopes.md) gives
the filter to each score that it has bound. `performance` also told how long the hidden rows had taken, so under a token
its times and its cache are blank: see `a_tokens_performance_is_the_same_whatever_the_hidden_rows_cost`.

## What remains

A holder can still time a query with its own clock. Only a search that always takes its worst time would end that. And it
can tell which attributes exist: the schema is not a row, and a filter that fits it must be answered where one that does
not is refused. The manual states both.
