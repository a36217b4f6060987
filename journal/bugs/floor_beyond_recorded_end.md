# After both seals were lost, a replaced owner's floor made a sound namespace answer 500

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_deposed_owner_does_not_raise_the_floor_for_an_entry_in_place_of_lost_seals` in `testing/simulation/tests/scenarios/damage/acknowledgments.rs`

## How it showed

One of the first 2,000 seeds with [two keys for each slot](../two-keys.md) lost both seals of an epoch. The old owner's entry landed there, and was rightly never acknowledged.
But every later reader of the head said that either it or its floor was from another cluster.

## Cause

The owner told its floor of an entry as soon as that was stored. The floor then went beyond the end that the successor had recorded, which no floor of the same history can do.

## Fix

The floor now hears of an entry with two keys only after its proof. An entry with one key keeps the old order, which saves it a third round trip.
