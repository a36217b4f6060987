# After one damaged object, a deposed claimant's floor made a sound namespace answer 500

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_claimant_tells_the_floor_where_the_log_ended_only_once_the_head_has_that` in `testing/simulation/tests/scenarios/damage/deposed.rs`

## How it showed

Seed 9000001799600002826, one of 13,000 fresh ones. A write that was never acknowledged had reached only its mirror. One claimant read it there, and was deposed.
The mirror was then damaged, so the next claimant sealed the slot and rightly left the write out. Then the first woke, and raised the floor past it. Every later reader called the head another cluster's.

## Cause

A claimant told the floor where the log ended as soon as it had replayed that, beside the swap that records the end. Only that swap makes an end final.
[The same mistake](floor_beyond_recorded_end.md) had been mended for an owner's own entries.

`mirror.pml` missed it, since it has no floor: it assumed that nothing is told before the record. Telling it earlier is now `BUG_FLOOR_BEFORE_RECORDING`, which the model finds with one lost object, and not with none.

## Fix

After a takeover the floor hears of the claim with the swap that records its end. The test failed without that.

Telling it of the head at once, and of the end later, was not built. A resend could then be acknowledged on the first floor alone, so each would have had to wait for the second.

## Cost

After a takeover the first floor is sent a round trip later, beside the first entry. It now has the recording head too, which used to take a second PUT.
