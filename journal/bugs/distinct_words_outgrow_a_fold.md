# A write of words that never repeat kills the indexer that folds it

- **Status:** open
- **Harm:** crash or hang
- **Test:** `a_fold_of_words_that_never_repeat_keeps_to_its_forecast` in `crates/search/tests/search/memory.rs`
- **Left:** A fold of searchable text in which no word repeats takes about 18 times its size, and reserves three. So 62 MB of it, which a node of 1 GiB accepts, kills an indexer of 1 GiB. `a_fold_of_words_that_never_repeat_keeps_to_its_forecast` is expected to fail.

## How it showed

One write had eight rows, each with 1.3 million different words of five characters. It took an indexer of 1 GiB past its memory. With seven rows the peak was 997 MiB. The node stayed up, and answered a bystander throughout.

## Cause

Each word costs about 100 bytes while its index is built and written. The backlog counts the text's bytes, and a fold cannot be split.

## Fix

None has been tried. Leaving the index to a merge would not do: a merge forecasts a new text index at three times its rows, and cannot split a row.
A write's distinct words should count against `--backlog-limit` before it is logged, and be part of a fold's forecast.
