# Somebody's plain search changed the later pages of an exact walk

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the fixes to times, pages and failures
- **Test:** `a_walk_with_an_offset_from_its_start_stays_exact_beside_plain_searches` in `crates/freshet/tests/cluster/pages.rs`

## How it showed

A walk began with `"offset": 0`, and another client sent the same vector as a plain search. The second page was then not that of the true ranking, for 7 of 8 queries whose plain search misses a row.

## Cause

A later page was [fitted](../first-pages.md) to the latest first page of its ranking, whoever had asked for that. No release had this.

## Fix

Each remembered first page knows how far its walk has come. A later page goes with a walk that has come just so far, and with an exact one before a plain one.

Preferring any exact first page would have let one old query end the fitting for good.

## Cost

A plain walk that keeps step with an exact one of the same query is not fitted. An exact walk that skips a page, or asks for one twice, can still be taken for another's plain one.
