# Another cluster's entry, left over from a deleted namespace, makes its true head look old

- **Status:** open
- **Harm:** lost service
- **Test:** `deleting_repairs_another_clusters_last_entry_though_the_owner_dies_before_collecting_it` in `testing/simulation/tests/scenarios/damage/ruled_out.rs`
- **Left:** If another cluster's entry replaces the last one of a log, the namespace is deleted, and its owner dies before collecting that entry, the true head is taken for an old one. Requests to that name get 500s until [the guide's repair](../../docs/operations.md#repairing-a-namespace) is made. `deleting_repairs_another_clusters_last_entry_though_the_owner_dies_before_collecting_it` is expected to fail.

## How it showed

It came with the fix to [later_entries_collected](later_entries_collected.md), and was found by reading. In the simulation, the owner was killed as soon as it had acknowledged the deletion, and the name was written again.
After a sweep, a query and a second deletion each got a 500, and `verify` said that the head rules out an object. Moving the entry out was not enough. Once the floor was deleted too, as the guide says, the namespace worked.

## Cause

An epoch's last entry rules a head out if another claim wrote it, unless the owner has replayed it. The owner that follows a deletion does not replay that entry, and cannot tell it from the log of an owner that a wrong head has forgotten.

## What was tried

No fix has been tried. To ignore such an entry would let that log be collected again, which loses data.
