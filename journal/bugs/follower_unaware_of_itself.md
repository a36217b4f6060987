# A ready follower does not answer for an absent owner until a query has gone through its node

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_follower_answers_its_nodes_first_query_while_the_owner_is_away` in `testing/simulation/tests/scenarios/spreading.rs`

## How it showed

An independent tester of the store's faults found it, in 3 of 3 runs, one of them on `ae91e24a`. A namespace was pinned to two replicas, and its owner was paused. The first query through the follower's node took 2.1-2.2 s.
After one earlier query through that node, it took 0.33 s. That breaks F3 in [the list of promises](../../testing/promises.md).

## Cause

The router's table of routes is filled by replies alone. With no route, it asks only the owner.

## Fix

A router that knows of no follower now asks its own node, which has the replicas in its assignment. That also covers a route that was learned before the namespace had followers.
A node with no replica and no route still asks only the owner.
