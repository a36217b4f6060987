# When the winner of a split died, the loser waited out its longest back-off

- **Status:** fixed
- **Harm:** lost service
- **Test:** `the_loser_of_a_split_soon_serves_once_the_winner_has_died`, `the_loser_of_a_split_soon_serves_if_no_indexer_can_tell_it_of_the_winners_death` and `a_node_does_not_follow_an_indexer_back_into_a_split` in `testing/simulation/tests/scenarios/pools.rs`

## How it showed

An independent tester of cut links found it, on real processes. With two nodes and two indexers, it cut the link between the nodes, and killed the serving one just after the other's third eviction.
Nothing was served for 18 to 26 s, where it had been 2 s. That broke promise L11.

## Cause

Two fixes caused it together. Since [one](indexers_evict_all_nodes.md), indexers do not evict the last node. Since [the other](indexer_witness_blocks_failover.md), an evicted node pings only nodes.
So the dead node stayed in the roster, and the survivor took its silence to mean that the split went on.

## Fix

An evicted node that no node answers asks up to three indexers to ping those nodes. If some reply, and none reaches any, it takes the short back-off.
It asks only indexers that kept their place when it lost its own. One that was admitted later may be on the losing side too, and to follow it back would add to the churn.
No message has changed.

If nobody answers at all, it [reads the silent members' pulses](../../crates/cluster/src/process/still_pulses.rs), and takes the short back-off once those have stood still for 2 s.

The first two tests were seen to fail without their fixes. The third guards against churn, and passed before it too.
The case that showed the bug passes on a development build: the first write took 2.6 s with the link still cut, and 2.9 s with it healed.

## Cost

While it is out and unheard, a node sends up to three more pings and nine indirect pings in each round, and a round takes about 250 ms longer if the indexers are silent too.
The survivor must still evict the dead node itself, about 3 s after it returns.
While nobody answers, each round also makes up to three GETs. A member that has rejoined has one more number in the roster, under `format-7`.

## Attempts to break it

An independent tester saw the first write 2.7 s after the kill, on a release build. With each of two nodes also cut from one indexer, there were twice as many evictions as without this fix, and about as many as on `ae91e24a`. One side always served.
