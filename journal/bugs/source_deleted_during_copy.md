# Deleting a copy's source, as the API allows, lost both the source and the copy

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_resend_without_a_key_finishes_the_copy_of_a_source_that_was_deleted` and `a_copy_whose_fold_fails_keeps_its_snapshot_of_a_source_that_was_deleted` in `testing/simulation/tests/scenarios/copy_sources.rs`

## How it showed

A client started a copy that outlasted one request, deleted the source, and sent the copy again as it was told to. The resend got a 404, and the copy was discarded.
A key helped only if nothing failed. The case now passes, with and without a key, and with the indexer restarted.

## Cause

A resend used an earlier snapshot only if it had the same key and all of the snapshot was staged. Otherwise it asked the source for a new one. The holds on the source's
objects also ran out between attempts.

## Fix

The destination keeps the snapshot, and renews its holds, until it is staged or the copy is abandoned. A resend with the key goes on with that snapshot, and asks for a new one
only after three failures. A request that finds the source deleted finishes the earlier snapshot if it has the same body and the same key, or the same lack of one.

A copy that has had no 200 is still not durable: if the destination's node fails, the next request starts from the source as it is then. The API's page now says what follows from that.

## Cost

A failed copy holds its source's objects for up to 30 s longer. Without a key, a new request cannot be told from a resend. So one that repeats an unanswered copy within 30 s of its end,
after the source was deleted, gets that copy and not a 404.

## What failed

Nothing else was tried.
