# Two losses just after a restart needed an operator

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `a_node_that_is_down_to_one_sponsor_takes_a_second_at_once` in `crates/cluster/src/freshness/tests.rs`

## How it showed

Of three processes, one was killed and restarted. Two seconds later the others were lost, and it asked for `freshet
fence`.

## Cause

A node that was down to one sponsor waited for the roster to settle before it took a second.

## Fix

It takes the second at once. The swap of the roster that records this is still a gap.

## Cost

In a split network, that sponsor may be out of reach. Queries then read the roster until it is evicted.
