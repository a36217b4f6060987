# A node that refused two peers was evicted again and again, though another reached it

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_node_that_refuses_two_others_stays_while_a_third_reaches_it` in `testing/simulation/tests/scenarios/pools.rs`

## How it showed

An independent tester of the links between processes found it, on real processes. A firewall refused the connections between one of three nodes and both indexers.
That node was evicted 8 to 15 times in 50 to 90 s, and about 65% of the writes that were sent to it got a 503. That broke promise L11. With the same links silent, nobody was evicted.

The fix of [indexers_evict_all_nodes](indexers_evict_all_nodes.md) mended that case. The simulation then showed the same with four nodes, of which one refused two.

## Cause

The first witness to reply decided. One that is refused replies sooner than one that reaches the suspect.

## Fix

After a witness has said no, the others have until 250 ms after they were asked. One that reaches the suspect clears it. No message has changed.
The test was seen to fail without the fix. The tester's case passed before this fix, and was not run again with it.

## Cost

A silent process is evicted as soon as before, since its witnesses take those 250 ms in any case.
One that refuses connections is evicted after the last of up to three witnesses has replied, and not the first. If one of them is silent too, that is up to 250 ms later.

## Attempts to break it

An independent tester reran the case on a release build, also with two links between nodes refused. There was no eviction and no failed request in 2 of 2 runs. A failover took about 0.2 s longer with a silent witness.
