# A row that `ANN` misses on its page comes on no later one

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** a tester of known issues
- **Test:** `a_row_that_one_page_misses_follows_its_cursor` in `crates/search/tests/search/divided.rs`

## How it showed

Pages that followed a cursor to the end lacked a few rows.

## Cause

The next page has only rows beyond the last row's distance, and the missed row is nearer.

## Fix

A query with `after` or `offset`, even null or 0, allows every test six deviations, and so gives the true ranking.
This page once argued that no fix was possible. [The journal](../exact-pages.md) says where that went wrong.
