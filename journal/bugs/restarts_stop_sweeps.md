# Nothing is collected while no node lasts for a grace period

- **Status:** open
- **Harm:** broken promise
- **Found by:** a developer, by reading
- **Test:** `a_deleted_namespace_leaves_the_bucket_though_no_node_lasts_for_a_grace_period` in `testing/simulation/tests/scenarios/erasure.rs`
- **Left:** Deleted rows outlast their deadline while every node restarts within about twice `--grace`. The time counts from the last such restart, and no purge is said to be done meanwhile. `a_deleted_namespace_leaves_the_bucket_though_no_node_lasts_for_a_grace_period` is expected to fail.

## How it showed

Every node was replaced every 15 s, under a `--grace` of 30 s. A deleted namespace's rows outlasted their deadline.

## Cause

A node sweeps a grace period after it starts, and deletes an orphan a grace period after it has found it. It keeps neither wait in the bucket.

## Fix

None is built. A sooner sweep alone would not help, since the second wait is what lets other nodes finish reading. That would have to be stored with each orphan.

A tombstone's id, which the same report named, now goes by its date: see `a_deleted_rows_id_goes_by_the_deadline_though_other_rows_keep_being_overwritten`.
