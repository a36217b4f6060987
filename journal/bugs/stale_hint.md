# A low effort outlived the queries and the rows that it was learned from

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_rare_name_is_found_after_easy_queries_and_among_them_and_by_the_next_owner` in `crates/freshet/tests/cluster/rare_names.rs`

## How it showed

A namespace was queried while cached, and then no longer fitted the cache. Its recall was 0.19 once the queries changed, or the rows grew fiftyfold, and it stayed so. That case now passes.

## Cause

The head carried the learned effort as a hint, which was trusted for as long as the generation lasted. An uncached namespace was never audited, so nothing corrected it.

## Fix

A search [scores every cluster](starting_effort.md), and nothing lowers its effort. The head's hint is ignored, and dropped at the next revision.

## Cost

See [starting_effort](starting_effort.md).

## Attempts to break it

[Twelve new kinds of data](../recall-on-new-data.md) were searched by a restarted node with 8 MiB of cache. None whose run ended was under 0.99. Its script exits with 0 on a release build of `551b806`.
