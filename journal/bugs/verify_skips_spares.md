# `freshet verify` does not read what a deleted source keeps for an unfinished copy

- **Status:** open
- **Harm:** broken promise
- **Test:** `verify_names_a_lost_segment_that_only_an_unfinished_copy_needs` in `testing/simulation/tests/scenarios/damage/spares.rs`
- **Left:** `freshet verify` does not read the objects that a deleted namespace keeps for an unfinished copy, so it finds no damage if one is lost. The copy itself gets a 500 that names the object. `verify_names_a_lost_segment_that_only_an_unfinished_copy_needs` is expected to fail.

## How it showed

It came with the fix to [source_deleted_during_copy](source_deleted_during_copy.md), and was found by reading. In the simulation, a source was deleted during a copy, the destination's node was killed, and a segment of the source was lost.
`verify` found no damage. The resent copy got a 500, and had every row once the segment was put back.

## Cause

`verify` reads the log, segments, receipts and checkpoint that the head names for the namespace as it is, and not the objects of its spares.

## What was tried

No fix has been tried.
