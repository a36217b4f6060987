# A lone node could win a split, because the others asked it to evict itself

- **Status:** fixed
- **Harm:** lost service
- **Found by:** the simulation
- **Test:** `two_nodes_that_won_a_split_keep_each_other_as_sponsors` in `testing/simulation/tests/scenarios/roll_calls.rs`

## How it showed

In 2 of 200 seeds of that story, the node that was cut off from everyone evicted the two that could reach each other.

## Cause

A process that loses a swap of the roster hands its changes to the last writer. It did so even if that writer was the suspect, and waited 300 ms for each reply. The suspect went on swapping meanwhile, until its own patience ran out.

## Fix

No change is handed to a suspect. All 200 seeds then passed. Seed 1 of the test failed without the fix.
