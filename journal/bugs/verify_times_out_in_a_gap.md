# `verify` took a long run of lost entries for an outage of the bucket

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `any_run_of_lost_entries_is_damage_and_can_be_put_back` in `testing/simulation/tests/scenarios/damage/log.rs`

## How it showed

With a run of entries lost, `verify` ended with "the bucket is unreachable" and named none of them. It depended on the order of the replies, so the test had passed by chance.

## Cause

It examined the gap slot by slot, and meanwhile did not attend to the reads of later entries that were in flight. Those ran out of time.

## Fix

It reads the log in batches, and finishes each before it examines it.

## Cost

Each batch of 64 entries waits for its slowest read.
