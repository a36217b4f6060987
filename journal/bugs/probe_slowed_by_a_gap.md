# A follower's probe took four or more round trips beside a gap between entries in flight

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_gap_that_a_paused_owner_left_costs_a_probe_no_round_trip` in `testing/simulation/tests/scenarios/damage/followers.rs`

## How it showed

In the simulation, an owner was paused after some entries had overtaken the one before. On a sound bucket, a follower then took 906 ms to answer, where promise F3 allows one or two round trips.
No earlier landing had this bug: it came with the fix of [probe_ends_too_soon](probe_ends_too_soon.md).

## Cause

Any filled slot beyond an empty one made the probe look again, read on to the last entry, and download that.

## Fix

The probe judges the entries beyond the gap by the bytes that it has already read. It looks again only if one of them shows the empty slot to have been filled.
An entry of over 8 KiB that the owner has not passed on is downloaded once. The test, which stages that case, failed without the fix.

Without a lease, the floor is now also read beside the log. Read only afterwards, it counted entries that had landed meanwhile, which cost a busy namespace a third round trip.

## Cost

Without a lease, a probe reads the head, the floor and the pulse twice.

## Attempts to break it

A probe can still be slow [while an owner that it cannot hear goes on writing](followers_need_the_owner.md).

Someone else queried followers, most of them cut off from their feed, throughout [28 stories of takeovers and deletions](entries_behind_a_copys_seal.md#attempts-to-break-it), with and without a lease, and with grace periods from 0.2 to 30 s.
The build printed each refusal for a log that ends too soon, and there was none. The rest is by reading. A process that trusts no clock still reads the head after the log. Positions never go back, so a look from before a deletion or a new epoch stays true.
A probe would refuse for as long as a successor has sealed a later epoch and not yet an earlier one, as it did before this fix. A look downloads at most one large entry at a time for each namespace, but does not ask the node for room.
