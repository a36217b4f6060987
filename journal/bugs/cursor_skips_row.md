# A row that `ANN` misses on its page comes on no later one

- **Status:** open
- **Harm:** wrong answer
- **Found by:** a tester of known issues
- **Test:** `a_row_that_one_page_misses_follows_its_cursor` in `crates/search/tests/search/divided.rs`
- **Left:** all of it, for under one row in a hundred. `kNN` misses none

## How it showed

Pages that followed a cursor to the end lacked a few rows.

## Cause

The next page has only rows beyond the last row's distance, and the missed row is nearer.

## Why no fix is possible

A cursor is one row's distance and id, never expires, and works on any node. Take a nearer row. Before a merge one index may find it, and afterwards another may miss it, while both pages end with the same row. The two clients then send the same request. One has the nearer row and must not get it again, and the other lacks it. No answer is right for both.

So either no page misses a row, which is `kNN`, or a cursor must say which rows its client has. That would be another API.
