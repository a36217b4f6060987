# The loss of a log's last entry went unreported, even by `verify`

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `any_run_of_lost_entries_is_damage_and_can_be_put_back` in `testing/simulation/tests/scenarios/damage/log.rs`
- **Left:** If an owner dies within about a second of acknowledging a write, and the bucket also loses that write's entry, the log just looks shorter: `the_loss_of_an_entry_is_noticed_even_if_its_owner_died_as_it_acknowledged_it`.

## How it showed

The bucket lost the newest entry. The owner lived for 20 s, in which every fold failed, and crashed. A deleted row was back, and `verify` passed.

## Cause

How far the log went was saved only by a swap of the head, and while there is a tail that is left to the fold.

## Fix

The [floor](wrong_head.md) records how far the log was applied, within a second of each entry. Unlike a swap after a failed fold, that also works with no indexer.

The case that first showed it now passes.

**What remains cannot be noticed.** If the owner dies before the floor is raised and the entry is lost, the bucket holds exactly what it would had the owner died before sending it, and then the shorter log is the right one.
To tell them apart, a second object would have to follow every entry before its acknowledgment. That doubles the time of every write, brings no data back, and only moves the limit to the loss of those two.

## Cost

At most one more PUT a second for each namespace that is being written.

## Attempts to break it

By reading only: nothing was found beyond what is left.
