# A PUT that timed out can land after a purge is done

- **Status:** open
- **Harm:** broken promise
- **Test:** `no_put_that_timed_out_brings_a_row_back_into_the_bucket_after_its_purge` in `testing/simulation/tests/scenarios/erasure.rs`
- **Left:** All of it.

## How it showed

An independent tester of the promises had the store apply a log entry's PUT 20 s late, under a `--grace` of 2 s. The
purge was done after 6 s, and the deleted value then came back into the bucket. No query sees it.

## Cause

A purge waits for the uploads that are running, but not for a PUT whose attempt has failed or been dropped.

## Fix

None has been tried. A purge could wait half a watch period, which is 15 minutes by default, after the last such PUT or
change of owner, and then list again. The log's PUTs would have to report their doubts for that.
