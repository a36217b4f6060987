# `ANN` pages by `offset` can repeat or skip a row with no write

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** a tester of known issues
- **Test:** `a_page_with_a_limit_for_each_group_is_the_same_however_the_segments_are_divided` and `a_page_is_the_same_once_its_rows_are_indexed` in `crates/search/tests/search/divided.rs`

## How it showed

A row was on two pages of one ranking, or on neither, if its segment was built between them.

## Cause

`ANN` misses a few rows, and which ones depends on the index. The tail is searched exactly, and each segment draws its own rotation.

Under `limit.per`, each holder also thins its own rows by several searches, whose filters depend on the groups that it has filled.

## Fix

A query with `after` or `offset`, even null or 0, allows every test six deviations, and so gives the true ranking.
This page once argued that no fix was possible. [The journal](../exact-pages.md) says where that went wrong.
