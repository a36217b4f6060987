# Under a store's limit, followers' reads of the log went before commits

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of limits
- **Test:** `a_commit_and_its_lookups_overtake_replays_that_have_long_been_waiting` in `crates/bucket/tests/bucket/throttling.rs`

## How it showed

Sixteen namespaces had 700 unindexed entries each, and the bucket served 500 requests a second. When a lost node's standbys were replaced, writes took up to 21 s, for about 25 s.

## Cause

A commit overtook only the replays that had come in the last second, so that none would starve. A thousand that come together are all overdue after that second. And a write's look at its previous entry was a read of a range, which gives way for three seconds.

## Fix

Commits and lookups take up to three turns of four from overdue requests, and that look is a lookup. To limit each class's places to what the rate serves was the other way. It would not help once the replays have their places, and the limit is only found by their burst.

## Cost

While commits and lookups alone would fill the rate, all else gets a quarter of it.
