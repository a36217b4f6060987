# One tenant's throttled objects stalled every other tenant's writes

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `a_tenant_whose_claims_are_stuck_leaves_turns_to_others` in `crates/namespace/src/load_turns.rs`; `a_key_that_holds_every_place_for_commits_leaves_a_few_to_others`, `a_key_whose_small_ranges_are_stuck_holds_up_none_of_another` in `crates/bucket/src/queue.rs`

## How it showed

The store gave 503s for one tenant's prefix. Another key's writes then waited up to 4.9 s, again and again.

## Cause

A call keeps its place in the bucket's queue while it is retried. A small node has few places for ranges. The throttled
claims took them all to peek at their logs' mirrors, and other keys' writes needed one too. One key could also hold every
place for commits, and all of a node's turns for claims.

## Fix

[A replay's peeks no longer count as ranges](small_node_opens_slowly.md). For heads, logs and small ranges, a key that holds
under a quarter of the places may go beyond the limit by half. A key gets at most half of the turns for claims.

## Cost

A lone key opens half as many namespaces at once. Two throttled keys can still hold every turn between them.

## What failed

Spare places for heads and logs alone left the stalls as they were, with or without the bound on claims.
