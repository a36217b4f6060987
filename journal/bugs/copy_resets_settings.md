# A copy ended its destination's pinning and its own time to purge

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_copy_leaves_its_destination_the_pinning_and_the_time_to_purge_that_it_was_given` in `testing/simulation/tests/scenarios/copies.rs`

## How it showed

In a random run of changes on real processes, and then in the simulation. An empty namespace was pinned, and an admin gave it an hour to purge within. A copy then filled it.
It was no longer pinned, and its deleted rows could stay for a day. Both settings are promised to last until the namespace is deleted.

## Cause

A copy and a deletion replace the head's contents by the same function, which resets both settings.

## Fix

A copy keeps the destination's own. It still gets neither from its source. The test was seen to fail without the fix, and to pass with it.

## Cost

None.

## Attempts to break it

Someone else read the fix, and found nothing: only a deletion still resets the two settings. It was not run.
