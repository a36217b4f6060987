# A limit for each value of a text timed out

- **Status:** partly fixed
- **Harm:** lost service
- **Found by:** an independent tester of search
- **Test:** `a_limit_on_groups_does_not_try_each_full_group_on_each_row` in `crates/search/tests/search/memory.rs`
- **Left:** A cached search that computes for 12 s in one stage is always cut off.

## How it showed

`limit.per` by an attribute that is not filterable got a 503 for 10,000 groups of 600,000 rows.

## Cause

Each stage left out the full groups by a filter with a clause for each, and without a column every clause was tried on
every row.

## Fix

The full groups are one tree of sorted lists, so a row takes a few lookups. A stage still does not count as progress, so
a cached search that computes for 12 s is still cut off.
