# A ready follower does not answer for an absent owner until a query has gone through its node

- **Status:** open
- **Harm:** broken promise
- **Test:** `a_follower_answers_its_nodes_first_query_while_the_owner_is_away` in `testing/simulation/tests/scenarios/spreading.rs`
- **Left:** A node learns which replicas a namespace has only from replies, even if it is one of them. If the owner goes away before any query for the namespace has gone through a node, queries through that node wait for the takeover, about 2 s. It costs only time. `a_follower_answers_its_nodes_first_query_while_the_owner_is_away` is expected to fail.

## How it showed

An independent tester of the store's faults found it, in 3 of 3 runs, one of them on `ae91e24a`. A namespace was pinned to two replicas, and its owner was paused. The first query through the follower's node took 2.1-2.2 s.
After one earlier query through that node, it took 0.33 s. That breaks F3 in [the list of promises](../../docs/promises.md).

## Cause

The router's table of routes is filled by replies alone. With no route, it asks only the owner.

## Fix

None was tried. The router could start from what its own node follows, but that would change where the first query goes in every failover, and would not help a node that has no replica.
