# Pages of a spread namespace repeat a row when a holder stops

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of spread namespaces
- **Test:** `a_page_is_the_same_with_a_bound_or_without_however_the_segments_are_divided` in `crates/search/tests/search/divided.rs`

## How it showed

Page 2 of an `ANN` ranking by `offset` repeated a row of page 1, in 4 to 9 queries of 3,000, if a holder had stopped between them.

## Cause

Parts share a bound only in some states of their caches. Their hits are merged by standing with one, and by distance without.

There was a second cause. `TopK::take` settled a row's standing by the nearest row that its own search knew of. That depended on which segments shared its holder, and on the bound.

By reading, there was a third. A search of few matches measures them all, and each holder counted only its own.

## Fix

Parts always send standings. A row that owes its standing to its part's first row also carries the one that it would have otherwise, and the part sends one more row for it. The merger settles those by the first row of all. A holder decides for each segment whether it has few matches.

It had been tried only to send standings always. 6 queries of 3,000 still repeated a row.

A hit costs eight more bytes. On a spread namespace, a segment with up to 64 matches is measured in full, which can cost a cold query one more round.

Standings have since been deleted, and [pages are exact](../exact-pages.md).
