# A node that woke from a pause served its metrics to a revoked key

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of the fixes to loads, purges and keys
- **Test:** `a_node_that_wakes_refuses_a_key_that_was_revoked_during_its_pause` in `crates/freshet/tests/cluster/key_records.rs`

## How it showed

It did so after four pauses of four.

## Cause

[The wait for the key file](woken_node_takes_revoked_key.md) was on the API's path, and `/metrics` has its own.

## Fix

It waits too.

## Cost

None.
