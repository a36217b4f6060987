# An abandoned query across namespaces kept deleted rows on a cache disk past their deadline

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_query_across_namespaces_whose_coordinator_dies_keeps_no_deleted_row_past_the_deadline` in `testing/simulation/tests/scenarios/regressions.rs`

## How it showed

Seed 9000000000000200048 found such a file at the deadline. It went a second or two later.

## Cause

A node kept a query's snapshot for 60 s if its coordinator never released it. That is all the slack that the deadline has, and a slow clock adds a tenth.
We suspected spread namespaces, standby copies and a stuck follower in turn. A backtrace from the segment's destructor settled it at once.

## Fix

It is kept for 40 s. A query that loses a snapshot begins again.
