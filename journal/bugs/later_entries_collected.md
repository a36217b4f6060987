# Under a head that had gone back, a later owner's log was collected

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_later_owners_entries_are_not_collected_under_a_head_that_went_back_with_its_floor`, `a_later_owners_entries_rule_out_a_head_whose_floor_is_lost` and `the_guides_repair_removes_all_that_was_written_on_top_of_a_wrong_head` in `testing/simulation/tests/scenarios/damage/ruled_out.rs`

## How it showed

In the simulation, a second owner acknowledged three writes that no indexer folded. The first owner's head was put back, and the floor was lost or went back too. Queries then lacked the three rows.
Once the namespace had been released and swept, their entries were deleted.

The guide's repair for a head that rules out an object could not be followed either. Once a node had noticed, `verify` no longer used those words. It also named one object at a time, and never an entry or a seal
that the wrong head had left in an epoch which the true head had yet to begin.

## Cause

The fix to [wrong_head](wrong_head.md) held only segments, receipts and checkpoints against the head.

## Fix

Any entry or seal of a later epoch than the head's rules it out. So does the last listed entry of an epoch, if another claim wrote it. Entries that are replayed are left out of that, since they are checked anyway,
and a namespace with one wrong entry must still be deletable. `verify` names up to 256 such objects, and says so too when the floor refuses every head. The guide now says to stop every process for the repair.

## Cost

A listing for orphans reads one more entry for each epoch that has entries which the owner did not replay.

## Attempts to break it

`late_objects_of_any_earlier_owner_rule_out_nothing` and `either_repair_works_for_another_clusters_last_entry_beside_a_lost_floor` look for false alarms.
One was [staged, and is fixed](foreign_entry_outlives_deletion.md). It took two mishaps: another cluster's entry takes the place of an epoch's last one while its owner lives, the namespace is deleted, and the owner dies before it has collected that entry.
An owner that believed an old head could also [fold and collect earlier entries](old_head_gets_objects_collected.md) that the true head needed. That is fixed too.

Someone else put the heads of 42 namespaces back by one to three claims on real processes, with their floors lost or put back too, and then sent each one kind of request: a query, a write, a branch, a purge or an update.
On `f357e41` no entry of a later epoch was deleted, and `verify` reported every namespace. But with an indexer running, 12 lost earlier entries that the true head needs, which is [old_head_gets_objects_collected](old_head_gets_objects_collected.md).
With that fix, none lost any. A head that went back with its floor was still [believed at first](wrong_head.md). The branches found [copy_of_unopened_source](copy_of_unopened_source.md).
