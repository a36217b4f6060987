# `ANN` pages by `offset` can repeat or skip a row with no write

- **Status:** open
- **Harm:** wrong answer
- **Found by:** a tester of known issues
- **Test:** `a_page_with_a_limit_for_each_group_is_the_same_however_the_segments_are_divided` and `a_page_is_the_same_once_its_rows_are_indexed` in `crates/search/tests/search/divided.rs`
- **Left:** indexing or a merge between two pages can shift a row. So can a namespace that becomes spread or changes its holders, under `limit.per` or a selective filter. Page with `after`, or with `kNN`

## How it showed

A row was on two pages of one ranking, or on neither, if its segment was built between them.

## Cause

`ANN` misses a few rows, and which ones depends on the index. The tail is searched exactly, and each segment draws its own rotation.

Under `limit.per`, each holder also thins its own rows by several searches, whose filters depend on the groups that it has filled.

## Why it is not fixed

A request by `offset` says nothing of the earlier pages. So pages fit together only if every index of the same rows gives one order. The tail's order is the exact one, so every index would have to be exact, which is `kNN`. Otherwise each client would need a snapshot that is kept for it, and the API has no way to name one.

The case of `limit.per` could be fixed by thinning at the merger, with a round of calls for each search. That has not been tried.
