# Two losses just after a restart or a pause needed an operator

- **Status:** partly fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `a_node_that_is_down_to_one_sponsor_takes_a_second_at_once` in `crates/cluster/src/freshness/tests.rs`
- **Left:** They still do for some seconds after the survivor was evicted and rejoined, as another tester showed (two_losses_after_a_pause). `a_process_that_has_rejoined_is_taken_as_a_second_sponsor_at_once` is expected to fail.

## How it showed

Of three processes, one was killed and restarted. Two seconds later the others were lost, and it asked for `freshet
fence`.

## Cause

A node that was down to one sponsor waited for the roster to settle before it took a second.

## Fix

The roster says which members have rejoined after an eviction. Any other is taken as a second sponsor at once, which
takes one swap of the roster. One that has rejoined still waits: taking those too brought back
[an earlier bug](sponsors_across_a_split.md).
