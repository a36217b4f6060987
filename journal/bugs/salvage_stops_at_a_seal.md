# The guide's steps did not get back writes from an epoch that the true history had sealed

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `the_guide_gets_back_writes_from_an_epoch_that_the_true_history_sealed` in `testing/simulation/tests/scenarios/damage/ruled_out.rs`

## How it showed

An independent tester of the operator's tools put back an old head and its floor, wrote on top of them, and followed [the guide](../../docs/operating/repair.md#repairing-a-namespace) to get those writes back.
If an owner had once been killed in that epoch, `verify` went on missing entries in the copy, and the query got a 500. That was so in 5 of 19 random recoveries. No write was lost.

## Cause

The [wrong head](wrong_head.md)'s owner used an epoch again in which the true history had left a seal further on. A seal proves that the slots before it were filled, so `verify` took them for lost.
The steps said nothing of that seal, nor of the true history's entries, which `verify` calls another cluster's.

## Fix

The second step now deletes both from the copy. `verify` is unchanged: a seal does not name its history, and elsewhere it may be the only sign of a lost entry.

The tester's script has the steps built in. With the new ones it gets the writes back, and so did the five recoveries of three random runs, one of which met such a seal.

## Cost

One more step by hand. If the copy has truly lost the last entries before a seal, the step hides that, and the export lacks those writes.

## Attempts to break it

An independent tester followed the new steps in 90 staged recoveries, of which 36 had such a seal, and in 42 random ones. All got the writes back.
