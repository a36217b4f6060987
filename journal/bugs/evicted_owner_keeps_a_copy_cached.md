# An evicted owner kept a copy's rows on its disk past their deadline

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** the simulation, with seed 7
- **Test:** the simulation, which searches the cache disks at the deadline

## How it showed

A deleted row's segment was still cached 90 s after the faults, on a node that no longer had the namespace.

## Cause

The node was evicted while it waited for the reply to a copy's swap, which had been saved. It then tried for two minutes to store [the note of that arrival](old_head_gets_a_load_collected.md). Each try failed with "the namespace is changing owner", which counts as worth repeating, and meanwhile the swap held the copy's segments. No release had this.

The first guesses were a follower that could not catch up, and the shedding of heirs. Logging which `Arc` held the segment, and when each owner was dropped, showed it in two builds.

## Fix

The attempt ends with the tenure.

## Cost

Such a copy has no note, as it had none before.
