# A follower catches up without asking for memory

- **Status:** open
- **Harm:** lost service
- **Found by:** a reader of [another fix](probe_ignores_memory.md)
- **Test:** `a_follower_catches_up_on_no_entry_for_which_its_node_has_no_memory` in `testing/simulation/tests/scenarios/damage/followers.rs`
- **Left:** All of it.

## How it showed

In the simulation, a follower with 4 MiB to spare loads an entry of 6 MB. No real node has passed its limit in this way, though
peaks of 1,007 MiB of 1,024 were seen.

## Cause

A node gives up followers only after their tails have grown. Nor is any tenant charged for its open namespaces.

## Fix

None was tried. The feed and the reading of the log would each have to wait for room, as a replay does.
