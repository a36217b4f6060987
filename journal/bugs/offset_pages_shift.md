# `ANN` pages by `offset` can repeat or skip a row with no write

- **Status:** partly fixed
- **Harm:** wrong answer
- **Found by:** a tester of known issues, twice
- **Test:** `later_pages_fit_a_first_that_had_no_offset_whichever_nodes_answer` in `crates/freshet/tests/cluster/pages.rs`, and `a_page_with_a_limit_for_each_group_is_the_same_however_the_segments_are_divided` and `a_page_is_the_same_once_its_rows_are_indexed` in `crates/search/tests/search/divided.rs`
- **Left:** If a first `ANN` page had no `offset`, the second can repeat a row [once the node has forgotten the first](../first-pages.md#what-is-left).

## How it showed

A row was on two pages of one ranking, or on neither. At first that took indexing between the pages. After [pages became exact](../exact-pages.md), it took
only a first page with no `offset`: 2 of 500 walks on real passages repeated a row, against none at `78f40ed8`.

## Cause

`ANN` misses a few rows, and which ones depends on the index. A query with `offset` is cut from the true ranking. There, a row that a plain first page had missed
pushes that page's last row onto the second.

## Fix

A query with `after` or `offset`, even null or 0, allows every test six deviations, and so gives the true ranking.
A node also remembers the rows of its recent plain searches, and a later page moves the rows that one missed to just after those that it showed.
[The journal](../first-pages.md) has the options, and the cases in which nothing is remembered.

## Cost

A plain search hashes its vector, its filter and its rows' ids, and appends 72 bytes to a queue, which is 0.3% of a node's CPU in a profile. The queues take up to 6.5 MiB for each search thread.
An early later page reads the rows before it too, and asks the namespace's other replicas, if it has any.
