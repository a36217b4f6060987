# Pins that move to one node pass a key's limit

- **Status:** open
- **Harm:** broken promise
- **Test:** `pins_that_move_to_one_node_keep_to_the_limit` in `crates/freshet/tests/cluster/access.rs`
- **Left:** A key may pin 256 replicas for each node that owns its namespaces, but that is checked only when it pins, against the namespaces that are open there. Namespaces that later move to one node keep all their pins. `pins_that_move_to_one_node_keep_to_the_limit` is expected to fail.

## How it showed

It was found by reading, and was among the known issues at `2dae3d4`. It breaks promise K8 of [the list](../../docs/promises.md).
In the test a key pins 200 replicas on each of two nodes. One stops, and the other then has all 400.

## Cause

`Owner::may_pin` counts the pins of the namespaces that its node has open. A takeover checks nothing.

## Fix

None was tried, since none is small. A new owner cannot drop a pin: F5 promises that pinning outlasts the owner, and a head does not say whether its pin came from an admin key, which has no limit.
The limit would have to become one for the whole cluster, with a count for each key that is kept in the bucket.

The harm is bounded. A node that has too many namespaces open, or is short of memory, [closes pinned ones too](../../docs/replicas.md#pinning).
