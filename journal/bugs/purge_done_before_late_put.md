# A PUT that timed out can land after a purge is done

- **Status:** partly fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the promises
- **Test:** `no_put_that_timed_out_brings_a_row_back_into_the_bucket_after_its_purge`, `nothing_that_a_killed_process_had_sent_lands_after_a_purge_is_done` in `testing/simulation/tests/scenarios/erasure.rs`. Expected to fail: `no_segment_that_lands_late_brings_a_row_back_into_the_bucket_after_its_purge` in `testing/simulation/tests/scenarios/erasure.rs`
- **Left:** A late PUT of a segment or of receipts, or of an earlier owner's log entry, can still bring purged rows back into the bucket until a sweep finds it. It must be over 40 s late, as from a paused process, or be from one that is lost over 40 s into a purge that changes owner. No query sees it.

## How it showed

An independent tester of the promises had the store apply a log entry's PUT 20 s late, under a `--grace` of 2 s. The
purge was done after 6 s, and the deleted value then came back into the bucket. No query sees it.

## Cause

A purge waits for the uploads that are running, but not for a PUT whose attempt has failed or been dropped.

## Fix

An entry's PUT lands only under an empty key. So the owner remembers the slots whose PUTs had no answer, and a purge
seals them before it is done. The seals go once those PUTs are half a watch period old, which is 15 minutes by default.
That costs two small PUTs for each such slot, and no waiting.

Any other PUT that may still land has left a marker, or was this owner's own. A purge now gives those 40 s before its
listing, or half of a shorter watch period (`collect/late_puts.rs`). A wait of five minutes was built first, and undone,
since a mere hedge then held up an erasure in a healthy cluster for that long.

## What it costs

A purge takes up to 40 s longer if, within about the last hour, its namespace has lost an owner or a job, or had a
PUT hedged or unanswered. That goes for most busy namespaces. A retention keeps no past until the purge is done.

## Why some is left

No wait covers a request that may be delayed for ever, so only the store could refuse it. A PUT to an empty key is
refused only while something lies there. So every slot that a log has ever used would have to keep its seals for ever,
since a successor cannot know which of them had a second attempt. And a store's own copy of a segment is sent with no
condition at all.
