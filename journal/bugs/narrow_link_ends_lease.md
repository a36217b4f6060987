# Cold queries over a link that has narrowed keep a node from reading the roster

- **Status:** open
- **Harm:** lost service
- **Test:** `a_node_with_a_lease_stays_ready_while_cold_queries_fill_a_link_that_has_narrowed` in `testing/simulation/tests/scenarios/links.rs`
- **Left:** While cold queries flood a link to the bucket that has narrowed to 2 MB/s, hardly any of them is answered, a node with a lease is not ready, and the roster can lose a member. Nothing is lost.

## How it showed

[On a real node](../suspicions.md#admission-routing-and-connections) with `--lease 1s`, which was not ready from about 12 s on, but stayed a member.
In the simulation, a lone node was not ready after 1.3 s, and within 40 s the roster's members had changed. That breaks L13.

## Cause

On the real node, the window of bytes had grown on the fast link and stayed large, since only reads that end shrink it. Reads of the roster waited behind those bytes for longer than the lease.
The window's least size, 2 MiB, is a second of such a link too. Why the simulated cluster lost a member was not traced.

## What was considered

No fix was built. It would take a smaller window, and another way to tell a narrow link from a distant bucket, or reads would starve whenever the bucket's own delay rises.
