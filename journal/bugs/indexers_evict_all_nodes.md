# Indexers that could not reach the nodes evicted them all, again and again

- **Status:** fixed
- **Harm:** lost service
- **Test:** `indexers_that_cannot_reach_the_nodes_evict_none`, `indexers_that_a_firewall_refuses_evict_no_node`, `the_last_node_evicts_all_the_dead_ones_among_many_indexers` and `a_node_of_another_name_takes_over_after_every_node_has_died` in `testing/simulation/tests/scenarios/pools.rs`

## How it showed

An independent tester of the core found it, on real processes. With three nodes and two indexers, it dropped the packets between the two kinds for 80 s. In four of five runs the indexers evicted every node within 2 s.
From then on a node returned about every 18 s, and was evicted again. About 97% of writes and nearly half of the queries got a 503. That broke promises L9 and L11.

## Cause

The failure detector knew no roles. Whichever side of a partition first swapped the roster won, even if it had no node. An indexer needed only another indexer as its witness, or none if it had joined earlier.

## Fix

An indexer evicts a node that it cannot reach only if another node, as its witness, cannot either. So the side that wins has a node. A refused connection is no exception, since a firewall may refuse it.
An indexer still evicts a node that says that it is cut off from the bucket, and nodes evict as before.

No message or format has changed, and the model already lets any member be evicted at any time, or never. An indexer of an older build keeps the old rule, so the bug lasts until every indexer has been upgraded.
To forbid indexers any eviction of a node was weighed and dropped: a node of an older build pings only its two successors, so a dead one might have been watched by newer indexers alone.

The first two tests were seen to fail without the fix. The other two guard against evicting too little, and passed before it too.
The case that showed the bug passes on a development build, with three nodes and with one: every request got a 200, and only indexers were evicted.

## Cost

If every node dies, some stay in the roster until a node starts, as in a cluster without indexers. That node takes a namesake's place at once, and evicts the others after about 3 s.
Until then each indexer keeps pinging them, and reads the roster's floor 2.5 times a second. So it does while it is in the roster and cut off from the nodes.
A node that was evicted in a split, and whose rival then dies, must evict that rival itself. At first it also [waited out its back-off](survivor_waits_out_back_off.md).

## Attempts to break it

An independent tester cut the indexers from all nodes on real processes, and they evicted none in 8 of 8 runs, two of them with `ae91e24a` among the members. After all nodes had died, new ones served within 4 s.
That tester found that [the loser of a split waited too long](survivor_waits_out_back_off.md).
