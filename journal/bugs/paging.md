# Pages of one ANN ranking overlapped though nothing had changed

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `pages_neither_repeat_nor_skip_a_row`, `pages_repeat_no_row_though_the_namespace_is_cached_between_them` and `pages_of_any_sizes_make_up_one_search_whatever_each_finds_cached` in `crates/search/tests/search/paging.rs`
- **Left:** If audits find a namespace's recall under its target, and raise one replica's effort, two pages that were searched with different efforts can still share or skip a row. A `recall_target` of 0.98 or more is never raised. `pages_repeat_no_row_though_the_effort_is_raised_between_them` is expected to fail.

## How it showed

Five pages of ten repeated a row for 67 of 500 queries on real passages, with no write and no audit. That case now has none.

## Cause

Each page was cut by position from a search for `offset + limit` rows. A deeper search finds rows that the last one missed, which shifts the others.

The caches changed the answer too, in three ways. *Signs* and *corrections*, which were coarser and finer codes, ruled rows out only when they were cached. Rows that were in memory were measured
before those that were not. And a search of few rows became exact only if it had waited for its filter.

## Fix

Each row has a [standing](../../crates/vector/src/standing.rs): its distance, or the least radius at which its code lets it be measured, if that is greater. A search returns the rows of least standing, and a page
is cut from that order and then sorted by distance. The standing depends on the row, the query and the effort, and not on the depth or on what else was measured. So pages of any sizes make up one search.

Signs and corrections are no longer written or read. A search of up to 64 rows is always exact. Under `limit.per`, every page makes the same searches.

## Cost

A warm query at top 10 without a filter took a node 5.5 ms of CPU where it took 3.4, on 100,000 rows of 768 dimensions, and 2.3 where it took 1.2, on 130,000 of 128. Under a filter of 10% it took no more.
That is one run on a very busy machine, of a development build against a release build, on the same segments. Recall was the same, and `freshet verify` found those older segments sound.

Counted in `freshet-costs`, a warm search without a filter scores 4.2 times as many codes, where it had read the signs of those rows, at a half or a third of the size. One of long vectors measures 24 rows in full where it measured 14,
which takes 24 reads of the disk for 14, or 13 GETs for 6. A page with an offset takes one search, and a row of it can be nearer than one of an earlier page. `limit.per` under `ANN` starts with 32 rows whatever the limit, and doubles that.

New segments are smaller by their signs and corrections. Those of earlier builds keep them, and the caches hold them, until a merge rewrites the segment.

## What failed

The first fix worked out the three pages before a page by searching again. It took five searches, could not know the sizes of the earlier pages, and left the caches' part.

A first page cannot be told from any other query. If it can have a row or lack it, no later page is right for both cases. So pages are safe from audits only if audits never change a search: either every search
makes the greatest effort, or a target that is missed stays missed. Audits are meant to raise the effort, so neither was kept. The first was tried, by asking for a target of 0.99, on 60,000 rows of 768 dimensions
that were in the bucket. For real questions a query then read 46 MB where it read 14, and took 2.6 times the CPU.

## Attempts to break it

Its author compared four pages of unequal sizes, from a node that had cached nothing, with one warm search of another process. They agreed for all of 60 queries, at 128 and at 768 dimensions.

Someone else ran [seventeen kinds of data](../recall-on-new-data.md#after-signs-and-corrections-were-removed) on real processes, on new segments and on those of `2dae3d4`. The lowest recall was .987.
No pages differed from one search: with ties, under `limit.per`, or when they took turns between an owner and a follower. Fused queries were checked for recall, and not page by page.

Two plain fixes for what is left were thought through, and not built: to let the effort decide only what is measured first, and to cut pages by the standing at a fixed effort. Either keeps a raised effort from changing
any answer, and so from raising the recall. If a raise brings a row into the first page, a client that got that page before the raise needs the row on a later one, and a client that got it after must not have it there.
Both send the same request for the second page. Only a cursor that carries the effort could tell them apart, and the API has none.
