# One tenant's throttled objects stalled every other tenant's writes

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `a_tenant_whose_claims_are_stuck_leaves_turns_to_others` in `crates/namespace/src/load_turns.rs`; `a_key_that_holds_every_place_for_commits_leaves_a_few_to_others` in `crates/bucket/src/queue.rs`

## How it showed

The store gave 503s for one tenant's prefix. Another key's writes then waited up to 4.9 s, again and again.

## Cause

A call keeps what it holds while it is retried. One key could hold all of a node's turns for claims, and all the places
in the bucket's queue.

## Fix

A key gets at most half of the turns for claims. In the queue, for heads and logs, a key that holds under a quarter of
the places may go beyond the limit by half.

## Cost

A lone key opens half as many namespaces at once. Two throttled keys can still hold every turn between them.

## What failed

The change to the queue was first tried alone, and a tester of it saw the same stalls.
