# A killed process left an object under `probes/` for good

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** a [soak](../soak.md)
- **Test:** `the_probes_of_a_killed_process_are_deleted_and_the_doctors_verdict_is_not` in `testing/simulation/tests/scenarios/damage/leftovers.rs`

## How it showed

After a soak with kills, one or two objects of 9 bytes were left under `probes/`.

## Cause

Only the process that wrote a probe or a challenge deleted it.

## Fix

The node that deletes dead pulses lists `probes/` as well, and deletes the objects with random names that it found an hour earlier too.

## Cost

A cluster makes one more listing an hour.
