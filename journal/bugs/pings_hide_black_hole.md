# A node that can exchange only small packets with its peers keeps its namespaces

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_that_can_exchange_only_small_packets_with_its_peers_gives_way`, `a_node_that_dropped_large_packets_returns_once_they_pass_and_no_other_ever_leaves` and `nobody_gives_way_when_the_whole_network_drops_large_packets` in `testing/simulation/tests/scenarios/health.rs`

## How it showed

An independent tester of the cluster's core dropped packets over 1,400 bytes between an owner and every other process for 100 s, at `ae91e24a`, with and without a lease.
Through the other three nodes, every write of 100 KB and every query with a reply of 5 KB got a 503 for all that time. That breaks promise L12 of [the list](../../testing/promises.md).

## Cause

The failure detector and a process's check of its own health went by pings alone, which are small and have a connection of their own. A detour through a third node ends in the same hole.

## Fix

By reading, each small fix does more harm than the bug:

- **Larger pings.** Pings decide evictions. If the whole network dropped large packets, every member would find its peers dead, where today each still serves its own namespaces.
- **Counting forwarded calls that fail.** They also fail when the owner is overloaded, or when one namespace is slow. That trouble moves with the namespace, so the nodes would leave in turn, as they did in [the like attempt for the bucket](pulse_hides_failing_log.md#what-failed).

So each watched peer now also gets a ping of 9,216 bytes every 2 s, on the connection for large messages, and sends it back. It evicts nobody.
A process leaves the roster, and comes back withdrawn, if none of its large pings passes and it has lost three in a row to a peer whose own do pass. It must leave, since a handover's messages would fall into the same hole.

The first rule wanted three lost pings to *every* peer that had lately answered a small one. A process that rejoins pings peers that it does not watch, so it came back with its weight. The second test found that.

With only two processes nobody can tell whose fault it is, and neither leaves. The fix was tested in the simulation, and not on a real network.
