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

After a takeover the floor hears of the claim at once, and of the log's end only with the swap that records it. Acknowledgments wait for that second floor. The test failed without this.

The first fix told the floor nothing until the record, which saved a PUT. But a raised floor also shows a successor that the namespace could be loaded.
So `owners_that_load_a_namespace_but_cannot_swap_its_head_do_not_set_it_aside` failed.

## Cost

No request. A takeover's first write waits for the second floor, which is sent beside its entry, and so does its first request for metadata. On a store that allows a key one write a second, that can take a second.
