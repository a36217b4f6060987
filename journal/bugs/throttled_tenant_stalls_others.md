# One tenant's throttled objects stalled every other tenant's writes

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `a_key_that_holds_every_place_for_commits_leaves_a_few_to_others` in `crates/bucket/src/queue.rs`

## How it showed

The store gave 503s for one tenant's prefix. Another key's writes then waited up to 4.9 s, again and again.

## Cause

A call keeps its place in the bucket's queue while it is retried, and one key could hold every place.

## Fix

For heads and logs, a key that holds under a quarter of the places may go beyond the limit.

## Cost

Up to half as many connections again. Namespaces of one key can still hold each other up.
