# A head that was cut short vanished from the list of namespaces

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_head_that_is_cut_short_stays_in_the_listing_and_a_deleted_namespace_does_not` in `testing/simulation/tests/scenarios/damage/heads.rs`

## How it showed

A head lost one byte, and the list call left its namespace out with a 200.

## Cause

The parity of a head's size says whether the namespace exists, and the listing believed it.

## Fix

A floor's size has the same parity. A name is left out only if both say that it is deleted, or else once its head has been read. For a head that is damaged, lost, old or another's, the floor decides, and without one the name is listed, so that whoever goes through all namespaces gets its error.
The write that creates a namespace waits for its floor.

The case that first showed it now passes.

## Cost

A namespace's first write takes one more round trip. Two listings, side by side, in place of one. Two GETs for each deleted name that has no floor, as those that an earlier build deleted.

## Attempts to break it

A namespace that has neither a head nor a floor is left out of the list. That is part of [what is left of a missing head](missing_head.md).
