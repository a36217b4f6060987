# Two pages of one ANN ranking can share or skip a row if the rows are indexed or merged between them

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `pages_repeat_no_row_though_the_rows_are_indexed_between_them` in `crates/search/tests/search/cursor.rs`

## How it showed

By checking the rest of the class of [paging](paging.md). The first page came from 6,000 unindexed rows of noise, and the second from their segment. With queries that were stored vectors, a row changed sides in none of 6,000 pairs of pages of 10 rows, 2 of 3,000 of 100, and 7 of 3,000 of 1,000.
With other queries, none of 4,000 pairs of pages of 10 or of 100 rows overlapped. On real processes and real passages, indexing changed no page of 600 queries, in two runs.

## Cause

Unindexed rows are searched exactly. An indexed row whose code errs by over 3.2 standard deviations ranks later than its distance would put it, and each segment has its own codes.

## Fix

[A cursor](../cursor.md), with which no row can repeat. Pages by `offset` behave as before, and promise to fit together only while nothing changes.

For those, no fix is possible while `ANN` is approximate. A request for a second page does not say which segments served the first. So the second page must suit a first one
that came from unindexed rows, which is exact. Hence it must be exact too, and the same holds of every page.

## What failed

Allowing for six deviations makes a search exact in practice, and was built. On 60,000 real passages of 768 dimensions in the bucket, each query then read 201 MB in 1,001 GETs, which is the whole namespace, where it reads 45 MB.
That is the cost of `kNN`, which a client can already choose. To force it on every query of a large or cold namespace would be the worse bug.

## Attempts to break it

Someone else checked the argument under Fix, by reading. It holds, given two premises that are themselves promised: unindexed rows are searched exactly, and a page may have any offset. Serving the old segments for longer would only move
the moment of the change. A cursor that named the segments would avoid it for as long as they were kept, but that is a new feature, and no existing client would send it.

An independent tester paged by the cursor through 1,500 rows, under both metrics, with three types of id and of element, many ties, and distances beyond 32 bits. No row came twice, and `kNN` missed none. `ANN` missed one row of 6,000.
