# Deleting a copy's source, as the API allows, lost both the source and the copy

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_copy_of_a_source_that_was_deleted_outlives_the_destinations_node`, `one_bad_read_does_not_cost_the_copy_of_a_source_that_was_deleted`, `a_resend_without_a_key_finishes_the_copy_of_a_source_that_was_deleted` and `a_copy_whose_fold_fails_keeps_its_snapshot_of_a_source_that_was_deleted` in `testing/simulation/tests/scenarios/copy_sources.rs`, and there too `a_copy_of_a_source_that_was_deleted_outlives_the_nodes_of_both`, `a_copy_of_a_source_that_was_deleted_outlives_every_process_and_a_long_outage`, `a_copy_of_a_source_that_was_deleted_outlives_a_swap_that_fails`, `a_key_finishes_its_own_copy_though_the_source_was_created_again_and_a_node_has_died` and `a_deleted_source_is_purged_in_time_if_nobody_comes_back_for_its_copy`

## How it showed

A client started a copy that outlasted one request, deleted the source, and sent the copy again as it was told to. The resend got a 404, and the copy was discarded.
A key helped only if nothing failed. The case now passes, with and without a key, and with the indexer restarted.

## Cause

A resend used an earlier snapshot only if it had the same key and all of the snapshot was staged. Otherwise it asked the source for a new one. The holds on the source's
objects also ran out between attempts.

## Fix

The destination keeps the snapshot, and renews its holds, until it is staged or the copy is abandoned. A resend with the key goes on with that snapshot, and asks for a new one
only after three failures. A request that finds the source deleted finishes the earlier snapshot if it has the same body and the same key, or the same lack of one.

The source's owner records each copy in its head before it describes a snapshot for it. If the source is deleted while a copy is recorded, the same swap keeps the last state as a *spare*.
The head then still needs those objects, so collectors and sweeps keep them, and a purge on request waits. A request whose destination has lost its snapshot, for whatever reason, is finished from the spare.
That covers a failed swap of the destination's head, which drops what was staged.

A record is tied to the destination, its generation and the key, so a finished copy cannot be had again. It ends when the destination's head shows that the copy is over, or when nothing has renewed it for five minutes
(a twelfth of a `--purge-within` of under an hour, but at least 30 s). That time is the namespace's age, so an outage does not use it up. A request with neither a key nor a retry count above zero gets a spare for only 30 s, as it would a staged copy.

## Cost

A copy takes one more round trip, and two swaps of its source's head. While it is recorded, the source's owner reads the destination's head every 2 s. A deleted source whose copy was abandoned stays in the bucket, and open on its owner,
for up to five minutes more. A source has at most 1,024 unfinished copies and eight spares, beyond which a further copy waits, and then gets a 503. Heads have a new field, and so do two messages.

Without a key, a new request cannot be told from a resend. So one that repeats an unanswered copy in that time, after the source was deleted, gets that copy and not a 404.

## What failed

Spares were first kept in the memory of the source's owner, and so did not outlast both owners. Refusing the deletion meanwhile would break the API's promise, and let a key that can only read the source keep it from being deleted.

## Attempts to break it

Killing the destination's node after the deletion lost both, and so did one bad read while a copied segment was checked. Spares mend the first, and the check reads twice.
On a release build from before these attempts, the case that first showed it passes.

The spares in memory were attacked later, on a release build of `0adb3183`. The source was deleted during a copy, and the destination's node was killed. Another key, no header, the other kind of header and another destination each got a 404.
The true resend got every row, with a key and with a retry count. Once the copy was deleted, a further resend brought nothing back.
With the record in the head, the case that first showed it passes on a debug build, and 600 copies of one source, a hundred at a time, each got a 200.

Someone else then attacked that record. Larger [bursts of branches](bursts_of_copies.md) failed on real processes, and a refused copy could keep a spare for ever. The rest was only read, and nothing was found:
a spare has every deletion of a row, a purge on request waits for it, and no collector or sweep takes its objects. A copy needs a key that can write to the source, so no key can block its copies or its purge that could not delete it.
Two more were found by reading, were then staged, and are fixed: a client that kept beginning a copy and hanging up [kept its spare](abandoned_copies_keep_a_spare.md), and `verify` [did not read a spare's objects](verify_skips_spares.md).
