# A sound namespace was set aside, though each of its owners had loaded it

- **Status:** fixed
- **Harm:** lost service
- **Found by:** the simulation, under seed 9000001799510521700
- **Test:** `owners_that_load_a_namespace_but_cannot_swap_its_head_do_not_set_it_aside` in `testing/simulation/tests/scenarios/containment.rs`

## How it showed

For twelve minutes the bucket took claims but refused owners' other swaps of heads, and whichever node held one namespace was restarted.
A minute after both had ended, that namespace was still set aside for two more, "because 22 nodes in a row stopped while opening it".

## Cause

Each node loaded the namespace within milliseconds. But only a swap of the head [cleared the count](../../crates/storage/src/head/failed_opens.rs) of takeovers, and the node was still repeating that when it was stopped.

## Fix

An owner also raises the floor as soon as it has loaded the namespace, and every claimant reads the floor. One that finds it level with the head now starts the count afresh.

## Cost

No request is added, and no format changes. A list call or a repeated restore can raise a floor too, which may give a deadly namespace up to five more minutes. For that reason the floor ends no pause that has begun.
Nodes that are killed before they have raised the floor [still count](killed_openers_prolong_pause.md).
