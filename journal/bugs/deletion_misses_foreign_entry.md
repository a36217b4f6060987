# A deletion did not repair another cluster's entry that it could not read, or that landed later

- **Status:** fixed
- **Harm:** lost service
- **Test:** `so_it_does_if_the_deletion_does_not_meet_that_entry` in `testing/simulation/tests/scenarios/damage/ruled_out.rs`

## How it showed

It was known as a cost of [an earlier fix](foreign_head_over_one_entry.md). In the simulation, a namespace's only entry was replaced by another cluster's, and the deletion's read of it was held up.
`verify` then said that the head rules the entry out, which only the guide's manual repair mends.

## Cause

A deleted namespace's head with a foreign entry beneath it looked just like a foreign head with our entry beneath it, unless the deletion had itself seen that entry.

## Fix

The head that deletes now records the cluster's id, which is a digest of the roster's secret, and the end of the log. In that cluster, a foreign entry in a slot that the deleted log had filled is garbage.
Another cluster's head has another id, and so has that of an adopted copy, so our entries still rule those out.

The test failed without the fix, and passes with it. It also lands the entry before and after the true one is collected, and loses the floor.

## Cost

A head that was ever deleted has one more optional field, which earlier builds keep. A listing that meets such an entry reads the roster.
After an adoption, earlier deletions count only if they saw the entry, as before. A copy that runs under the same name without being adopted has the same id, so its deleted head and floor would get our entries collected.
A foreign object that no deletion covers [still needs the manual repair](ruled_out_cannot_be_deleted.md).

## Attempts to break it

None by anyone else yet.
