# An outage of the bucket used up a load's attempts

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent reviewer of the design
- **Test:** `an_outage_uses_up_none_of_a_jobs_attempts` in `testing/simulation/tests/scenarios/load_jobs.rs`

## How it showed

About five minutes into an outage a load failed, though its owner stayed and its client kept asking. Afterwards the client was told that the load could not be indexed.

## Cause

A load's job had 20 attempts, whatever failed them.

## Fix

[An attempt](../../crates/storage/src/attempts.rs) does not count if it ends in an outage. The load's own patience and the end of its owner's tenure still stop it.
The other users of those attempts keep their count. An indexer's calls hold a job's memory, and both they and the listing of heads are begun again by their callers.

## Cost

None.
