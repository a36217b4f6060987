# A filter of many parts killed a node, with a set of rows for each part

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_tree_of_filters_keeps_a_few_sets_of_rows_and_not_one_for_each_leaf`, `the_sets_of_rows_that_the_filters_of_a_score_keep_are_charged`, `scans_that_wait_for_rows_keep_no_list_of_them` and `the_lists_of_a_prefix_are_read_one_by_one_or_else_charged` in `crates/search/tests/search/many_rows.rs`

## How it showed

One `delete_by_filter` with 4,096 token filters, nested eight to a level, killed a node of 1 GiB that had eight million rows.
As a query, the same filter took it to 969 MiB, as did smaller trees as parts of a score. So did 32 patterns in a score over four million rows. Only the last resort, which stops long queries, saved it from those.

## Cause

Each leaf may hold a bit for every row. A combination was limited to eight parts, but each of those could be a combination too.
A filter that must read rows listed them, at four bytes each, and asked for a window of its own. A prefix kept about a hundred bytes for each word that it matched. None of that was charged.

## Fix

A combination is evaluated as soon as its parts hold eight sets in all. A scan keeps a set in place of a long list, and the scans of a query share a limit on what they ask for.
What a search keeps of these is charged beyond 256 KiB. The words of a prefix are read one by one, except under `ContainsNear`, where they are charged.

## Cost

A filtered query on millions of rows now takes the lock of the pool, and can get a 429 or a 413. On a node of 1 GiB, so does a `ContainsNear` whose prefix matches a million words of one segment.

## Attempts to break it

[The search that found it](../deadly-requests.md) was run again after the fix.

Someone else read the change, and ran the search crate's tests with every combination flattened at once and with scans in batches of 37 rows. All answers stayed right.
In [their search](../deadly-requests.md) these filters killed nothing, but the trees of tokens ran out of time before they were answered.
