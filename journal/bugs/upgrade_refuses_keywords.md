# After an upgrade, a large idle namespace refused keyword queries

- **Status:** fixed
- **Harm:** lost service
- **Test:** `an_outdated_index_gives_the_answers_of_the_one_that_replaces_it` and `an_outdated_index_spares_later_queries_the_rows_that_have_not_changed` in `crates/search/tests/search/text/readings.rs`

## How it showed

In a review, 133,000 `legal` rows gave 409s for 10 s when they were first searched, a minute after the upgrade.

## Cause

An index of an earlier version counted as absent, and over 100,000 rows without an index are not searched.

## Fix

[It goes on answering](../every-reading.md#upgrades) for the rows whose tokens have not changed, and the others are read.

## Attempts to break it

An independent tester had `e61725e3` index texts whose tokens have changed, under six sets of options. 522 queries gave the rows, scores and highlights of a new namespace, both before and after the rebuild.
