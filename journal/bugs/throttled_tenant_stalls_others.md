# One tenant's throttled objects stall every other tenant's writes

- **Status:** open
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `a_key_that_holds_every_place_for_commits_leaves_a_few_to_others` in `crates/bucket/src/queue.rs`
- **Left:** All of it.

## How it showed

The store gave 503s for one tenant's prefix. Another key's writes then waited up to 4.9 s, again and again.

## Cause

By reading, a call keeps its place in the bucket's queue while it is retried, and one key can hold every place.

## Fix

One was tried and undone. For heads and logs, a key that held under a quarter of the places could go beyond the limit by
half. Its test passed, but a tester of that fix saw the same stalls. So there is a further cause, which the test does not
show. One guess is that these calls are not made in their key's name.
