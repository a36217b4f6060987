# Nothing is collected while no node lasts for a grace period

- **Status:** open
- **Harm:** broken promise
- **Found by:** a developer, by reading
- **Test:** Expected to fail: `a_deleted_namespace_leaves_the_bucket_though_no_node_lasts_for_a_grace_period` in `testing/simulation/tests/scenarios/erasure.rs`
- **Left:** Deleted rows outlast their deadline while every node restarts within about twice `--grace`. The time counts from the last such restart, and no purge is said to be done meanwhile.

## How it showed

Every node was replaced every 15 s, under a `--grace` of 30 s. A deleted namespace's rows outlasted their deadline.

## Cause

A node sweeps a grace period after it starts, and deletes an orphan a grace period after it has found it. It keeps neither wait in the bucket.

## Fix

None is kept. With the pause before a sweep cut to a second, each new node visited the namespace, and the test still failed, on the second wait.
That change was dropped, since a namespace that kills nodes would then be opened a second after each start.

The second wait cannot be skipped. [A follower](../../crates/namespace/src/follower/probe.rs) that trusts its clock relies on no entry going sooner, and would take a collected slot for the log's end.
Nor can a new node tell that it is over. No head says when it ceased to need an object, so the bucket looks the same a second and an hour after that swap.

| Way out | Against it |
|---|---|
| Go by the head's `deleted_at` | It is one node's time of day, so a slow clock would shorten the wait. And a restore point needs the objects for longer |
| Date each swap by the store's clock | Fresh answers would come to rest on that clock |
| Keep in the head the `age` at which it last dropped an object, and save the age every few seconds | Sound, but it changes the stored format, and adds swaps to every owner that has garbage |

A tombstone's id, which the same report named, now goes by its date: see `a_deleted_rows_id_goes_by_the_deadline_though_other_rows_keep_being_overwritten`.
