# A row that was written just after `format-8` was turned on had no stamp

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the operator's tools
- **Test:** `whoever_turns_a_feature_on_can_wait_until_every_running_node_has_noticed` in `testing/simulation/tests/membership/features.rs`

## How it showed

The command printed `format-8: on`. A client made its first poll, and wrote. Its first rows had no `$written_at`, and no later poll found them.

## Cause

The command ended once the roster was swapped, and a node goes by the last roster that it has read.

## Fix

Each pulse says which roster its process has seen. The command waits until every node's has the new one, and fails if a node that keeps beating has not noticed in a minute.
It goes by the bucket, since it may not be able to reach the nodes. A pulse that stands still for four seconds is not waited for, so that a feature can be turned on in a cluster that is down.

## Cost

The command takes a second or two more. A node that is paused just then, and wakes before it is evicted, can still make a write before it notices.
