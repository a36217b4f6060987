# One object that could not be deleted kept other deleted rows in the bucket for good

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `objects_that_cannot_be_deleted_keep_no_others_in_the_bucket` in `testing/simulation/tests/scenarios/damage/leftovers.rs`

## How it showed

By reading the fix to [large_deletions_time_out](large_deletions_time_out.md). In the simulation, the store refused every request that named one of three entries of a deleted namespace. The others were still there a quarter of an hour later.

## Cause

The collector gave up at the first batch that failed, and later sent the same keys again from the first. A store that reports each key apart, as S3 does, would by reading still lose every later batch.

## Fix

After a failure, the keys are tried again from a random one, and a batch that fails is halved until the key is alone. Only what may remain is kept for the next pass. A pass stops after 32 failures.
The notes of unfinished uploads are deleted in the same way. The test failed without the fix and passes with it, also under a later owner.

## Cost

While deletions fail, a pass makes up to 32 failed calls where it made one. An indexer's marker can now go before a segment that the store refuses to delete. The owner's own marker stays until that has gone.

## Attempts to break it

Someone else locked a quarter to a half of a namespace's objects in the simulation, its markers and seals among them, through six rounds of writes, deletions and takeovers, in six seeds. No answer changed, and `verify` found no damage.
That is `objects_that_cannot_be_deleted_never_make_a_namespace_look_damaged`. Locks during an outage were not tried.
