# Deleting a copy's source, as the API allows, lost both the source and the copy

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `a_copy_of_a_source_that_was_deleted_outlives_the_destinations_node`, `one_bad_read_does_not_cost_the_copy_of_a_source_that_was_deleted`, `a_resend_without_a_key_finishes_the_copy_of_a_source_that_was_deleted` and `a_copy_whose_fold_fails_keeps_its_snapshot_of_a_source_that_was_deleted` in `testing/simulation/tests/scenarios/copy_sources.rs`
- **Left:** If the source is deleted before its copy has had a 200, and the destination's node then stops or fails, both can still be lost: if the source's owner goes too or is that same node, if no resend with a key or a retry count comes within 15 s, or if the copy had been waiting that long for its resend. So delete a source only after the 200. `a_copy_of_a_source_that_was_deleted_outlives_the_nodes_of_both` is expected to fail.

## How it showed

A client started a copy that outlasted one request, deleted the source, and sent the copy again as it was told to. The resend got a 404, and the copy was discarded.
A key helped only if nothing failed. The case now passes, with and without a key, and with the indexer restarted.

## Cause

A resend used an earlier snapshot only if it had the same key and all of the snapshot was staged. Otherwise it asked the source for a new one. The holds on the source's
objects also ran out between attempts.

## Fix

The destination keeps the snapshot, and renews its holds, until it is staged or the copy is abandoned. A resend with the key goes on with that snapshot, and asks for a new one
only after three failures. A request that finds the source deleted finishes the earlier snapshot if it has the same body and the same key, or the same lack of one.

The source's owner keeps a spare of the description for as long as the holds last. If the destination has a new owner, a resend that finds the source deleted finishes that spare.
It is tied to the request and to the destination's generation, so a finished copy cannot be had again.

## Cost

A failed copy holds its source's objects for up to 30 s longer. Without a key, a new request cannot be told from a resend. So one that repeats an unanswered copy within 30 s of its end,
after the source was deleted, gets that copy and not a 404. A node keeps at most 64 spares, and the call that asks for a description has a new field.

## What failed

Spares are in memory, so they do not outlast both owners. A whole fix must record the unfinished copy in the bucket, where collectors, sweeps and the purge's deadline all respect it. That has not been built.
Refusing the deletion meanwhile would break the API's promise, and let a key that can only read the source keep it from being deleted.

## Attempts to break it

Killing the destination's node after the deletion lost both, and so did one bad read while a copied segment was checked. Spares now narrow the first, and the check reads twice. By reading, a swap of the destination's head that fails also discards the staged copy; that was not run.
On a release build from before these attempts, the case that first showed it passes.

The spares were attacked later, on a release build of `0adb3183`. The source was deleted during a copy, and the destination's node was killed. Another key, no header, the other kind of header and another destination each got a 404.
The true resend got every row, with a key and with a retry count. Once the copy was deleted, a further resend brought nothing back.
By reading, a finished copy keeps its spare for 15 s, so a node that describes more than 64 copies in that time keeps none for the rest.
