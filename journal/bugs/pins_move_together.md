# Pins that move to one node pass a key's limit

- **Status:** open
- **Harm:** broken promise
- **Workaround:** Unpin some.
- **Test:** Expected to fail: `pins_that_move_to_one_node_keep_to_the_limit` in `crates/freshet/tests/cluster/key_limits.rs`
- **Left:** A key may pin 256 replicas for each node that owns its namespaces, but that is checked only when it pins, against the namespaces that are open there. Namespaces that later move to one node keep all their pins.

## How it showed

It was found by reading, and was among the known issues at `2dae3d4`. It breaks promise K8 of [the list](../../testing/promises.md).
In the test a key pins 200 replicas on each of two nodes. One stops, and the other then has all 400.

## Cause

`Owner::may_pin` counts the pins of the namespaces that its node has open. A takeover checks nothing.

## What failed

The owner was made to honour at most 256 of each key's pins. The head named the key that had pinned, unless it was an admin key, and each tick gave that key's 256 to the namespaces that had been open longest.
That was built, run on real processes, and not kept:

- **It broke F5, by which pinning outlasts the owner.** A key pinned 256 replicas of one namespace on each of three nodes, which its limit allows, and one node stopped. After 75 s one namespace had a single replica,
  though its metadata still said 256. Without the change, all three had a replica on both remaining nodes. A pin that got no share also counted as no pin, so by reading its namespace would be released when idle.
- **The test still failed,** since it adds up the pins that metadata reports. To report less would undo a setting that had been acknowledged.
- It cannot cover pins that are stored already, since their heads name no key. To count all that a key reaches would cut an admin's pins too, which have no limit.

Any fix at the takeover meets the first of these. If a key has its 256 on each of two nodes and one stops, the other must either keep more than 256 or give up an acknowledged pin.
Only a limit for the whole cluster avoids that choice. It needs a count for each key in the bucket, and would refuse pins that the documents now allow. It was not built.

The harm is bounded. A node that has too many namespaces open, or is short of memory, [closes pinned ones too](../../docs/operating/replicas.md#pinning).
