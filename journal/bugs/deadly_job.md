# Acknowledged writes made jobs that killed each indexer in turn

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_merge_does_not_list_the_repeats_in_arrays`, `a_merge_is_forecast_with_the_lengths_of_texts_that_became_searchable`, `a_merge_is_forecast_with_the_column_of_arrays_that_became_filterable` in `crates/search/tests/search/memory.rs`

## How it showed

Arrays of 100,000 equal booleans, or 1,024 attributes that were made searchable among three million rows, killed two indexers of 4 GiB in turn. Both
now peak at about 1 GiB. The third case is [copy_folds_null_vectors](copy_folds_null_vectors.md).

## Cause

A merge is split by a forecast of its memory. That counted a row's distinct elements while the merge listed all of them, and it left out the length
that a text index has for every row. Reading found two more gaps: the column of an attribute that has been made filterable, and the bitmap that each
column of arrays has.

## Fix

Each row's repeats are removed before they are listed, and the forecast counts the other three.

## Cost

Merges after such a change of schema are split into more shares.

## Attempts to break it

Its script passes on a release build. A fold of [words that never repeat](distinct_words_outgrow_a_fold.md) still killed an indexer.
