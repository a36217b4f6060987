# A slow PUT shortened the time to undelete

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_slow_deletion_can_be_undone_for_the_whole_retention_after_its_acknowledgment`, `the_retention_counts_from_a_successors_acknowledgment_of_a_deletion` and `the_retention_counts_from_the_resend_that_acknowledges_a_deletion` in `testing/simulation/tests/scenarios/undeletion.rs`, and `a_deleted_state_is_kept_for_its_whole_retention_after_the_deletion_was_saved` in `testing/simulation/tests/scenarios/undo.rs`

## How it showed

A seed with a retention of 5 s held a deletion's swap for 1.3 s, and a query rightly saw the old state meanwhile. A
branch as of that query's stamp was refused 3.9 s later. The first fix added a sixteenth to the retention.

An independent tester of the known issues delayed a deletion's PUT by 12 s, under a retention of 20 s. `undelete` got a
404, 12 s after the acknowledgment.

## Cause

The point is dated before the swap that saves it, and had a sixteenth of its retention as slack. Without a retention it
had none.

## Fix

Every deletion has some slack. One that uses it up, and takes over a second, dates its point anew before it is
acknowledged, and adds its delay to the period. That costs a slow deletion one or two more swaps. Adding two minutes to
every period would have broken the deadline for purging.

At first that second was counted for each attempt. A run with sponsors showed a resend that took 0.4 s to acknowledge a
deletion that was 12 s old. Counting from the first attempt, in memory, did not help a successor. Now every resend
checks the point's date before it is acknowledged, since no owner knows whether an earlier answer arrived.

## What no fix can cover

A resend that comes after the whole retention is answered as before, though the past has gone. The node cannot tell a
lost answer from one that arrived, and in the second case the rows must leave by their deadline.
