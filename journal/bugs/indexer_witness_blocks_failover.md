# When only an indexer bridged a partition, nobody was evicted and nothing was relayed

- **Status:** fixed
- **Harm:** lost service
- **Test:** `one_side_serves_every_namespace_when_only_indexers_reach_both` and `a_cut_link_that_a_node_bridges_evicts_nobody_however_many_indexers_there_are` in `testing/simulation/tests/scenarios/cut_links.rs`

## How it showed

An independent tester of the core found it, on real processes. With two nodes and an indexer, it dropped the packets between the nodes. For as long as that lasted, each node stayed ready, and answered 503 for all of the other's namespaces.
So did four nodes that were split two and two, while the indexers reached both halves. That broke promise L11.

## Cause

Any witness that reached a suspect cleared it, on the grounds that requests could go that way. But only nodes relay requests.

## Fix

When a node suspects a node, only a third node can clear it, and nodes are asked first. An indexer can still confirm the suspicion, so a dead node is evicted as soon as before.
An evicted node pings only nodes to learn whether it is heard, if the roster has any. Otherwise an indexer's answer would bring it back every few seconds.
And each node pings the next node in the ring, even if two indexers come first. Without that, a node that returned to a split could go unwatched, and unseated the side that was serving in 3 of 16 simulated runs.

No message has changed. In a rolling upgrade, an older node keeps the older rule, and one newer node is enough to evict.

The first test was seen to fail without the fix. The second guards against evicting too much, and passed before it too. In both cases that showed it, one side now serves every request.

## Cost

Where no third node reaches both, a link between two nodes that is silent for 2 s costs one of them its place, as it always did in a cluster without an indexer.
A node whose two successors are indexers pings three peers.

## Attempts to break it

An independent tester made 50 runs under load with links that were dropped, refused or cut one way, some with `ae91e24a` among the members. None lost a write or gave a stale answer. One side served in every split.
