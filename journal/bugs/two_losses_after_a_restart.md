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

The roster says which members have rejoined after an eviction. Any other is taken as a second sponsor at once, which
takes one swap of the roster. One that has rejoined still waits: taking those too brought back
[an earlier bug](sponsors_across_a_split.md).
