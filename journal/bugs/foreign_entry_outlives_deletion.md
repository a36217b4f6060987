# Another cluster's entry, left over from a deleted namespace, makes its true head look old

- **Status:** fixed
- **Harm:** lost service
- **Test:** `deleting_repairs_another_clusters_last_entry_though_the_owner_dies_before_collecting_it` and `another_clusters_head_and_floor_get_no_entry_collected` in `testing/simulation/tests/scenarios/damage/other_clusters.rs`

## How it showed

It came with the fix to [later_entries_collected](later_entries_collected.md), and was found by reading. In the simulation, the owner was killed as soon as it had acknowledged the deletion, and the name was written again.
After a sweep, a query and a second deletion each got a 500, and `verify` said that the head rules out an object. Moving the entry out was not enough. Once the floor was deleted too, as the guide says, the namespace worked.

## Cause

An epoch's last entry rules a head out if another claim wrote it, unless the owner has replayed it. The owner that follows a deletion does not replay that entry, and cannot tell it from the log of an owner that a wrong head has forgotten.

## Fix

A head now records how far the logs of its latest epochs were applied. A slot is written only once, so no forgotten owner's entry can have been in one that the head's own history filled.
Another claim's entry there rules nothing out, provided that the head has a floor. The first test is the case that first showed it, with three variants. It failed without the fix.

The head and its floor might both be another cluster's, and the entries ours. So the epoch's first listed entry decides. If that fits the head, the foreign one is collected. If it is foreign too, or there is no other, the head is ruled out,
unless [the deletion itself met the foreign entry](foreign_head_over_one_entry.md).

## Cost

A head has one more optional field, of a few bytes for each of up to 32 epochs. A listing reads one more entry for an epoch whose last one is foreign.

## Attempts to break it

Someone else staged two gaps in the simulation, and [both were real](foreign_head_over_one_entry.md). Another cluster's head and floor over a log of one entry gave a 404 for good, and a deletion did not repair a log whose entries were all foreign.
