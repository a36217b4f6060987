# A slow PUT shortened the time to undelete

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_slow_deletion_can_be_undone_for_the_whole_retention_after_its_acknowledgment` in `testing/simulation/tests/scenarios/undeletion.rs`

## How it showed

An independent tester of the known issues delayed a deletion's PUT by 12 s, under a retention of 20 s. `undelete` got a
404, 12 s after the acknowledgment.

## Cause

The point is dated before the swap that saves it, and had a sixteenth of its retention as slack. Without a retention it
had none.

## Fix

Every deletion has some slack. One that uses it up, and takes over a second, dates its point anew before it is
acknowledged, and adds its delay to the period. That costs a slow deletion one or two more swaps. Adding two minutes to
every period would have broken the deadline for purging.
