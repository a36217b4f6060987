# A node served on a store that the doctor calls unsafe

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_node_does_not_start_on_a_store_with_any_of_the_defects` in `crates/freshet/tests/cluster/doctor.rs`

## How it showed

MinIO 2025-01-20 accepts `If-Match` on a deleted key. The doctor said so, and a node started there all the same.

## Cause

A start ran only one of the doctor's six checks.

## Fix

A start runs the same checks briefly, and honours the doctor's verdict. See [the decision](../checks-at-start.md).

## Cost

A start takes about one listing longer.

## Attempts to break it

An independent tester added a node and an indexer to a running cluster through a proxy that drops `If-Match`, and one that drops `If-None-Match`. All four exited and named the cause.
