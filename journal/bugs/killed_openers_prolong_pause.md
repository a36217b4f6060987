# Killing only the nodes that are opening a namespace suspends it for over a minute

- **Status:** open
- **Harm:** lost service
- **Workaround:** Stop restarting its nodes, and wait for as long as its error says.
- **Found by:** the fixer of [unrecorded_opening_sets_aside](unrecorded_opening_sets_aside.md), in a staged simulation
- **Test:** `a_namespace_is_served_a_minute_after_only_those_who_were_loading_it_kept_being_killed` in `testing/simulation/tests/scenarios/containment.rs`, which is expected to fail
- **Left:** If the bucket stalls a namespace's opening for over five minutes, and every node that tries is killed meanwhile, the namespace may stay suspended afterwards for up to as long as that lasted. Wait for as long as its error says.

## How it showed

Reads of segments hung for twelve minutes. Each node that began to open the namespace was killed ten seconds later, and no other was. A minute after both had ended, reads were still refused.

## Cause

Each death of a node that has lived through a pause, and then tries, [doubles the pause](../../crates/storage/src/head/failed_opens.rs). This is what [an earlier fix](crash_loop_sets_aside.md) left.

## Fix

None was tried. These deaths leave in the bucket just what a deadly namespace leaves. Pauses that stayed under a minute would let such a namespace kill a node every minute, for ever.
The simulation's long faults can draw this pair of faults, so a fresh seed may fail by it.
