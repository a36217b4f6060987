# Two losses just after the survivor has rejoined across a split need an operator

- **Status:** partly fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `a_node_that_is_down_to_one_sponsor_takes_a_second_at_once` in `crates/cluster/src/freshness/tests.rs`; `one_of_three_processes_outlives_the_others_just_after_a_pause` in `testing/simulation/tests/scenarios/fencing.rs`. Expected to fail: `a_process_that_has_rejoined_across_a_split_is_taken_as_a_second_sponsor_at_once` in `crates/cluster/src/freshness/tests.rs`
- **Left:** They do for up to 12 s after the survivor rejoined while a member did not answer it, or after two memberships in a row of under 15 s.

## How it showed

Of three processes, one was killed and restarted. Two seconds later the others were lost, and it asked for `freshet
fence`. Another tester showed the same after a pause of five seconds (two_losses_after_a_pause).

## Cause

A node that was down to one sponsor waited for the roster to settle before it took a second.

## Fix

The roster says which members have rejoined though some member did not answer them, or keep being evicted. Any other,
such as one that was restarted or paused, is taken as a second sponsor at once, which takes one swap of the roster.

The rest still wait: taking those too brought back [an earlier bug](sponsors_across_a_split.md). A node that is lost
with its only sponsor cannot be told from one that goes on answering with it. To avoid that, it would have to need the yes of a
process that it may be unable to reach.
