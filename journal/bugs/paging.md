# Pages of one ANN ranking overlapped though nothing had changed

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `pages_neither_repeat_nor_skip_a_row` in `crates/search/tests/search/paging.rs`
- **Left:** If a namespace is cached or evicted between two pages, or they are answered by nodes that cache different parts of it, or an audit raises the effort, a row can still repeat or be skipped. `pages_repeat_no_row_though_the_namespace_is_cached_between_them` is expected to fail.

## How it showed

Five pages of ten repeated a row for 67 of 500 queries on real passages, with no write and no audit. That case now has none.

## Cause

Each page was cut by position from a search for `offset + limit` rows. A deeper search finds rows that the last one missed, which shifts the others.

## Fix

A page has the nearest rows of its search that the earlier pages did not have. It works out the three pages before it one by one, and takes one search for all before those. Corrections that are in memory are now used however long the shortlist is, since leaving them out made a deeper search miss rows that a shallower one had found.

## Cost

A page with an offset takes up to five searches and a look-up. A row of a later page can be nearer than one of an earlier page.

## What failed

A ranking that depends on neither depth nor caching would have to do without signs and corrections, which are used only when they are cached. That would be about three times the cost of every warm search, and was not built.

## Attempts to break it

Five sequences of page sizes were tried on noise and on near copies, with and without `limit.per`, for 80 queries each. One sequence of changing sizes repeated a row among copies for 3 queries. After the fix of [lucky_estimates](lucky_estimates.md) it did for none of 300. It is still possible in principle, since a page cannot know the sizes of the earlier ones. A later page of a large cold namespace [can run out of time](long_cold_query.md). Its script exits with 0 on a release build of `551b806`.
