# Pages of one ANN ranking overlapped though nothing had changed

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `no_page_depends_on_its_target_on_audits_or_on_a_restart` in `crates/freshet/tests/cluster/recall.rs`; `pages_neither_repeat_nor_skip_a_row`, `pages_repeat_no_row_though_the_namespace_is_cached_between_them` and `pages_of_any_sizes_make_up_one_search_whatever_each_finds_cached` in `crates/search/tests/search/paging.rs`

## How it showed

Five pages of ten repeated a row for 67 of 500 queries on real passages, with no write and no audit. That case now has none.

## Cause

Each page was cut by position from a search for `offset + limit` rows. A deeper search finds rows that the last one missed, which shifts the others.

The caches changed the answer too, in three ways. *Signs* and *corrections*, which were coarser and finer codes, ruled rows out only when they were cached. Rows that were in memory were measured
before those that were not. And a search of few rows became exact only if it had waited for its filter.

And audits raised the effort of one replica at a time, so two pages could be searched with different efforts.

## Fix

Each row has a *standing* ([since deleted](../exact-pages.md)): its distance, or the least radius at which its code lets it be measured, if that is greater. A search returns the rows of least standing, and a page
is cut from that order and then sorted by distance. The standing depends on the row, the query and the effort, and not on the depth or on what else was measured. So pages of any sizes make up one search.

Signs and corrections are no longer written or read. A search of up to 64 rows is always exact. Under `limit.per`, every page makes the same searches.

There is now one effort, the greatest that audits could ever have called for. Neither audits nor a `recall_target` change a search. Audits report the recall, and a missed target raises an alert.
The test on real processes fails with the program of `69a4e38`, and passes with this fix. Pages on either side of a fold or a merge are [another bug](pages_across_a_merge.md).

The later [sieve](../sieve.md#pages) has a part in the standing too, and brought back [a dependence on the cache](pages_across_warming.md), which is fixed.

## Cost

A warm query at top 10 without a filter took a node 5.5 ms of CPU where it took 3.4, on 100,000 rows of 768 dimensions, and 2.3 where it took 1.2, on 130,000 of 128. Under a filter of 10% it took no more.
That is one run on a very busy machine, of a development build against a release build, on the same segments. Recall was the same, and `freshet verify` found those older segments sound.

Counted in `freshet-costs`, a warm search without a filter scores 4.2 times as many codes, where it had read the signs of those rows, at a half or a third of the size. One of long vectors measures 24 rows in full where it measured 14,
which takes 24 reads of the disk for 14, or 13 GETs for 6. A page with an offset takes one search, and a row of it can be nearer than one of an earlier page. `limit.per` under `ANN` starts with 32 rows whatever the limit, and doubles that.

New segments are smaller by their signs and corrections. Those of earlier builds keep them, and the caches hold them, until a merge rewrites the segment.

The one effort costs more again. A release build from before it was asked for targets of 0.95 and 0.99 in turn, which gives the old effort and the new. Each figure is the median of three turns of 40 queries at top 10,
on 60,000 rows and a very busy machine. The passages of 768 dimensions are those of 384, rotated.

| For each query | Real passages, 384 dimensions | The same, 768 | Rare names, 768 |
|---|---|---|---|
| In memory: a node's CPU, ms | 0.7 → 1.0 | 1.2 → 1.8 | 1.2 → 1.8 |
| On disk, with 32 MiB of cache: CPU, ms | 5.6 → 11 | 12 → 16 | 14 → 32 |
| In the bucket: CPU, ms | 14 → 48 | 46 → 156 | 22 → 42 |
| GETs | 52 → 103 | 142 → 289 | 16 → 78 |
| MB read | 2.4 → 13 | 10 → 45 | 7 → 12 |

In the counted costs, a search measures 1.1 to 1.9 times as many rows in full. The README's rates were not measured again.
On noise, a search now measures much of a namespace in full. That showed [long_shortlists_read_many_times](long_shortlists_read_many_times.md), which is fixed.

## What failed

The first fix worked out the three pages before a page by searching again. It took five searches, could not know the sizes of the earlier pages, and left the caches' part.

A first page cannot be told from any other query. If it can have a row or lack it, no later page is right for both cases. So pages are safe from audits only if audits never change a search: either every search
makes the greatest effort, or a target that is missed stays missed. The first is what was done in the end.

## Attempts to break it

Its author compared four pages of unequal sizes, from a node that had cached nothing, with one warm search of another process. They agreed for all of 60 queries, at 128 and at 768 dimensions.

Someone else ran [seventeen kinds of data](../recall-on-new-data.md#after-signs-and-corrections-were-removed) on real processes, on new segments and on those of `2dae3d4`. The lowest recall was .987.
No pages differed from one search: with ties, under `limit.per`, or when they took turns between an owner and a follower. Fused queries were checked for recall, and not page by page.

With the one effort, its author compared four pages of unequal sizes with one search, in four states of a namespace of up to 12,000 rows, from mostly unindexed to wholly indexed. There were 600 queries by `ANN`, and 30 each by BM25, by a sum of scores,
by one key and by two, by BM25 under `limit.per`, by `kNN`, fused with and without `ANN`, and as a multi-query. None differed, and no page changed when the rows were indexed.
The cases that first showed the bugs of recall, and [waits_look_busy](waits_look_busy.md), pass with it on a development build. This bug's own case, which reads its rows from the bucket, repeated no row in 1,000 queries. It took 863 s on an
overloaded machine, after a first run had been stopped at 460 s. Two [long cold queries](long_cold_query.md) were answered, after 32 and 34 s.
On ten million rows of 33 dimensions in the bucket, a node of 512 MiB answered top 1, 10 and 100 in under 3 s each. Of 24 queries at once it answered 8 and gave the rest a 429, within 369 MiB.

Someone else tried the one effort on five more kinds of data: sparse bits, Cauchy noise, a random walk, mixtures of topics, and three dimensions set in 512. Recall was 1.000 at top 1, 10 and 100, with and without a filter, and two unequal pages made up
one search for all 200 queries. Its cost on [further vectors](further_vectors_read_many_times.md) was a bug, which is fixed. No cold search that `f357e41` answered timed out, but [more of a burst can get a 429](long_shortlists_read_many_times.md#attempts-to-break-it).
