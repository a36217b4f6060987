# Orders over many segments, and long shortlists, kept lists that nothing counted

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `an_order_is_charged_for_the_rows_that_each_of_many_segments_finds`, `a_shortlist_of_a_few_megabytes_is_charged_until_its_search_ends` in `crates/search/tests/search/memory.rs`

## How it showed

Sixteen deep `ANN` queries over four million rows killed a node of 256 MiB, and sixteen orders by several keys took one to 252 MiB. Two dozen clients of `ANN` among equal vectors held a node of 1 GiB at 954 to 979 MiB.

## Cause

An order's rows were free because a query has at most 10,000, but every segment finds that many. And the first 262,144 entries of each shortlist were free, which is 5 to 10 MB for each query.

## Fix

An order is charged for every row once all its segments together may find over 20,000. A shortlist is charged from 32,768 entries, and that is given back when its search ends.

## Cost

A page of 10,000 rows is charged a megabyte or two for each segment, so it can get a 413 on a small node with many segments.

## Attempts to break it

Each test fails without its fix. The first two cases then peaked at under 220 MiB, and the third at 878 MiB.
