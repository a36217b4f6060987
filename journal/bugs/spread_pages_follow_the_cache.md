# Pages of a spread namespace repeat a row when a holder stops

- **Status:** open
- **Harm:** wrong answer
- **Found by:** an independent tester of spread namespaces
- **Test:** `a_page_is_the_same_with_a_bound_or_without_however_the_segments_are_divided` in `crates/search/tests/search/divided.rs`
- **Left:** All of it.

## How it showed

Page 2 of an `ANN` ranking by `offset` repeated a row of page 1, in 4 to 9 queries of 3,000, if a holder had stopped between them.

## Cause

Parts share a bound only in some states of their caches. Their hits are merged by standing with one, and by distance without.

By reading, there is a second cause. `TopK::take` settles a row's standing by the nearest row that its own search knows of. That depends on which segments share its holder, and on the bound.

## Fix

There is none yet. It was tried to send standings always. 6 queries of 3,000 still repeated a row, so that was undone.

Two further steps are untried. Parts could send each row's floors, and every row that may still win, for the merger to settle by the nearest of all. Or they could use only the usual floor, which would cost recall of the first row.
