# Under R2's limit of one write a second to a key, writes stalled for five seconds

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of other stores
- **Test:** `a_limit_on_each_floor_that_nobody_has_announced_holds_up_no_write_for_long` in `testing/simulation/tests/scenarios/throttled_keys.rs`

## How it showed

With twelve writers, 5-7% of the writes took over 2.5 s. With 60, each node's rate of requests fell to 15-19 a second.

## Cause

Floors are written a little less than a second apart, so nearly each was refused first. Those refusals passed for a limit on the whole process, and all floors then shared its least rate.

## Fix

A refusal of a key that this process saved in the last second does not cut the rate, unless the store is throttling as a whole. After eight in a row, swaps of each key are a second apart for two minutes, as they always are on Google's store.

## Cost

Each swap copies its key, which is remembered for a second. A store that refuses nearly all writes may be taken for one with that limit, for two minutes.
