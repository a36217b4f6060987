# An orderly stop fails requests if the other nodes are full

- **Status:** open
- **Harm:** broken promise
- **Workaround:** Keep one node's capacity spare.
- **Test:** Expected to fail: `an_orderly_stop_fails_no_write_though_the_other_node_is_full` in `testing/simulation/tests/scenarios/given_up.rs`
- **Left:** When a node stops in good order and the others have no capacity to spare, requests that it would have served get a 429. Nothing is lost.

## How it showed

The guarantees said "A node that stops in good order fails no request through the others", until `038ee2d1` added "if they have capacity to spare". That is promise L7 of [the list](../../testing/promises.md).
In the test, one of two nodes has no room for more unindexed writes. A write to the other's namespace is accepted, that node stops, and the same write gets a 429. Without the stop it is accepted again.

## Cause

A stopping node hands its namespaces over whatever room the others have, and they refuse what they cannot hold.

## Fix

None was tried. A node that is full must refuse, or hold requests without bound. The stopping node could stay until there is room, but L8 promises that it exits within two minutes.
Add a node before stopping one in a cluster that is near its limits.
