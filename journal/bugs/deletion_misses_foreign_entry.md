# A deletion did not repair another cluster's entry that it could not read, or that landed later

- **Status:** fixed
- **Harm:** lost service
- **Test:** `deleting_repairs_another_clusters_entry_without_meeting_it` and `deleting_repairs_another_clusters_entry_that_lands_after_the_node_has_stopped` in `testing/simulation/tests/scenarios/damage/other_clusters.rs`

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
After an adoption, earlier deletions count only if they saw the entry, as before. A listing also needs the pulse of the node that deleted, for the reason below.
A foreign object that no deletion covers [still needs the manual repair](ruled_out_cannot_be_deleted.md).

## Attempts to break it

A copy that runs without being adopted has the same id. Someone else staged that, and [its deleted head and floor got our entries collected](copy_deletes_our_entries.md). The fix for that asks for the deleting node's pulse, which an orderly stop took away.
So a node that has deleted a namespace now records its count in `roster-retired` as it stops, which takes a GET and a PUT. That object keeps the last 1,024 counts. Under an older deletion, a foreign entry [needs the manual repair](ruled_out_cannot_be_deleted.md).
