# The two nodes that won a split kept taking sponsors that they could not reach

- **Status:** fixed
- **Harm:** lost service
- **Test:** `two_nodes_that_won_a_split_keep_each_other_as_sponsors` in `testing/simulation/tests/scenarios/roll_calls.rs`

## How it showed

With sponsors, `a_node_does_not_follow_an_indexer_back_into_a_split` failed under 27 of 40 seeds. It counted 50-67 swaps of the roster in two minutes, where 40 are allowed.

## Cause

A node waits for the roster to settle before it improves on sponsors that work, but it did so only if it had two. Each survivor had only the other.
So whenever a process from the far side rejoined, both took it at once, and dropped it at its eviction. That cost four more swaps each time.
A second sponsor also raises the quorum to two. So by reading, no roll call could pass for 2-4 s, and queries waited for the bucket.

## Fix

A node that has had two sponsors before also waits if it has only one. In a cluster that is starting, it still takes its second at once, so that two processes may soon vanish together.
All 40 seeds then passed. The cost is that a cluster which grows back from two processes keeps single sponsors until nobody has joined for 4 s.
