# A PUT that timed out can land after a purge is done

- **Status:** partly fixed
- **Harm:** broken promise
- **Test:** `no_put_that_timed_out_brings_a_row_back_into_the_bucket_after_its_purge` in `testing/simulation/tests/scenarios/erasure.rs`
- **Left:** A late PUT of a segment or of receipts, or of an earlier owner's log entry, can still bring purged rows back into the bucket until a sweep finds it. It must be later than `--grace`, and no query sees it. `no_segment_that_lands_late_brings_a_row_back_into_the_bucket_after_its_purge` is expected to fail.

## How it showed

An independent tester of the promises had the store apply a log entry's PUT 20 s late, under a `--grace` of 2 s. The
purge was done after 6 s, and the deleted value then came back into the bucket. No query sees it.

## Cause

A purge waits for the uploads that are running, but not for a PUT whose attempt has failed or been dropped.

## Fix

An entry's PUT lands only under an empty key. So the owner remembers the slots whose PUTs had no answer, and a purge
seals them before it is done. The seals go once those PUTs are half a watch period old, which is 15 minutes by default.
That costs two small PUTs for each such slot, and no waiting.

A segment's PUT has no condition, so nothing can stop it. Only waiting those 15 minutes would help, after every hedged
upload and every lost owner. That was not built, since most purges of a busy namespace would then take so long.
