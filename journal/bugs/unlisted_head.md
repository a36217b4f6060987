# A head that was cut short vanished from the list of namespaces

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_head_that_is_cut_short_stays_in_the_listing_and_a_deleted_namespace_does_not`, `a_namespace_stays_in_the_listing_though_its_head_and_its_floor_are_both_cut_short`, `a_namespace_stays_in_the_listing_though_its_head_is_cut_short_and_its_floor_shows_a_deletion` in `testing/simulation/tests/scenarios/damage/heads.rs`

## How it showed

A head lost one byte, and the list call left its namespace out with a 200.

## Cause

The parity of a head's size says whether the namespace exists, and the listing believed it.

## Fix

A floor's size has the same parity. A name is left out only if both say that it is deleted, or else once its head has been read. For a head that is damaged, lost, old or another's, the floor decides, and without one the name is listed, so that whoever goes through all namespaces gets its error.
The write that creates a namespace waits for its floor.

A floor that lost an odd number of bytes too still hid the namespace. So the floor of a deleted namespace now has exactly 511 bytes, and every other floor has fewer, so that none can be cut to that size.
A floor of any other odd size is read. At first the listing also saved an earlier build's floor again in the new size, but [that made it wait for writes](listing_waits_for_floor_writes.md).

A cut head beside the floor of an earlier, deleted life still hid it. So `live/a/` is listed too. A name with a damaged head is listed if a key there names a life that began after the floor was saved.

## Cost

A namespace's first write takes one more round trip. Two listings, side by side, in place of one. Two GETs for each deleted name that has no floor, as those that an earlier build deleted.
A deleted namespace's floor is about 350 bytes larger. Each listing that passes a floor in the earlier size takes one GET for it.

Each page takes a fourth listing, beside the others. A deleted name takes two GETs for as long as it has its live key.

## What failed

Reading the head and the floor of every name that looks deleted closes the last case too, and was built. In the simulation, a listing behind 5,000 deleted names then took 18.0 s and 10,000 GETs, where it took 10.6 s and none.
That makes [a bug of ordinary use](listing_takes_too_long.md) much worse, against two particular damages at once, so it was undone.

## Attempts to break it

A namespace that has neither a head nor a floor is left out of the list. That is part of [what is left of a missing head](missing_head.md).

Someone else ran it with [two damages at once, and with followers](../first-cases.md#two-damages-at-once-and-followers). That found the floor that was cut too. The developer who fixed that found the last case.

An independent tester made 1,500 checks of listings with both builds, and 32 real damages, and no namespace was left out. That tester found that [the listing waited for writes](listing_waits_for_floor_writes.md).
