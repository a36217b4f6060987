# An owner that found its log and its floor rolled back left no sign of that

- **Status:** fixed
- **Harm:** lost data
- **Test:** `it_leaves_the_next_owner_a_floor_that_shows_the_loss_however_long_it_was_quiet` and `a_rollback_is_recorded_though_the_bucket_refuses_the_floor_for_a_minute` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`; `an_owner_takes_nothing_from_another_clusters_floor_into_its_own` in `testing/simulation/tests/scenarios/damage/heads.rs`

## How it showed

The second story failed under [two keys](../two-keys.md): a foreign floor stayed in place, and its namespace answered 500. Its cause suggested the first.
There the bucket lost 199 acknowledged entries and got an old floor back, while their owner was idle. The next write got a 200, and queries showed two rows of 201.

## Cause

The write noticed the loss, and ended the tenure. It meant to raise the floor first, so that the next claim would miss the entries too. But it only waited for the floor's keeper to catch up, and that had nothing new to save.
With one key, every commit swaps the floor, and so repairs it. The older story of a rollback still passed, since it struck within the second in which the floor had yet to follow.

## Fix

The owner reads the floor afresh and raises it, whatever it has saved before. That costs nothing until a loss is found. The first fix tried once, so a bucket that also refused that write still hid the loss. It is now tried for two minutes, like the commit itself.
If reads of the floor failed too, its keeper could repair it before the check had seen it, and one more write got a 200. The check now also asks the keeper.
A second write could also end the tenure while the first was still trying, so both now go the same way.
