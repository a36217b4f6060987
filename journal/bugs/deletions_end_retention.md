# Dozens of deletions of one name erased its oldest past early

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_name_that_is_deleted_a_hundred_times_keeps_every_retained_state_and_no_longer` in `testing/simulation/tests/scenarios/undo.rs`

## How it showed

After 65 deletions within one retention, a branch `as_of` the name's first state was refused as too early. Any key that may delete could so erase what an admin had chosen to keep.

## Cause

A head kept 64 restore points. Past that it joined two, and if none could be joined it dropped the oldest. No point can be joined across a deletion.

## Fix

Only a point that nobody was promised is dropped: one that had no retention, and that a later deletion has taken out of `undelete`'s reach.
The head must still be bounded, so with 1,024 promised points a further deletion gets a 429 that says when there will be room.

Moving old points into objects of their own would need no limit. It was not built, since `Head::needs` does no I/O, and every collector relies on that.

## Cost

A head grows by about 200 bytes for each such deletion, and by a line for each of its segments.
