# A node that can exchange only small packets with its peers keeps its namespaces

- **Status:** open
- **Harm:** lost service
- **Test:** `a_node_that_can_exchange_only_small_packets_with_its_peers_gives_way` in `testing/simulation/tests/scenarios/health.rs`
- **Left:** A node whose link to its peers drops large packets, as with a wrong MTU, answers pings, stays ready and keeps its namespaces. Requests and replies of more than a packet get a 503 through the other nodes until the fault ends or it is stopped. Nothing is lost. `a_node_that_can_exchange_only_small_packets_with_its_peers_gives_way` is expected to fail.

## How it showed

An independent tester of the cluster's core dropped packets over 1,400 bytes between an owner and every other process for 100 s, at `ae91e24a`, with and without a lease.
Through the other three nodes, every write of 100 KB and every query with a reply of 5 KB got a 503 for all that time. That breaks promise L12 of [the list](../../docs/promises.md).

## Cause

The failure detector and a process's check of its own health go by pings alone, which are small and have a connection of their own. A detour through a third node ends in the same hole.

## Why it is not fixed

No fix was built. By reading, each small one does more harm than the bug:

- **Larger pings.** Pings decide evictions. If the whole network dropped large packets, every member would find its peers dead, where today each still serves its own namespaces.
- **Counting forwarded calls that fail.** They also fail when the owner is overloaded, or when one namespace is slow. That trouble moves with the namespace, so the nodes would leave in turn, as they did in [the like attempt for the bucket](pulse_hides_failing_log.md#what-failed).

A sound fix needs a second, large ping that evicts nobody, whose outcome peers compare. The node would then have to leave the roster, since a handover's messages fall into the same hole.
