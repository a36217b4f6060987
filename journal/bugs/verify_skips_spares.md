# `freshet verify` does not read what a deleted source keeps for an unfinished copy

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `verify_names_a_lost_segment_that_only_an_unfinished_copy_needs` and `verify_names_every_other_damage_to_a_spare_and_passes_a_sound_one` in `testing/simulation/tests/scenarios/damage/spares.rs`

## How it showed

It came with the fix to [source_deleted_during_copy](source_deleted_during_copy.md), and was found by reading. In the simulation, a source was deleted during a copy, the destination's node was killed, and a segment of the source was lost.
`verify` found no damage. The resent copy got a 500, and had every row once the segment was put back.

## Cause

`verify` read the log, segments, receipts and checkpoint that the head names for the namespace as it is, and not the objects of its spares.

## Fix

`verify` checks a spare's segments like any others, against the schema in its description. It also reads the spare's log entries, and holds them against the head's claims.
Both tests failed without the fix. The first is the case that first showed it.

## Cost

`verify` reads those objects.

## Attempts to break it

The second test loses, flips and cuts a segment and an entry. Someone else only read the fix, and found nothing.

Someone else damaged two objects at once in the simulation, one of them a spare's, after the deletion of a source that had followers. In all 211 cases `verify` found damage, the copy got a 500, and it was whole once both were put back.
