# A resend brought back a namespace that was deleted while it was damaged or set aside

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `behind_a_proxy_no_late_first_attempt_brings_back_a_namespace_whose_log_was_lost`, `a_late_first_attempt_does_not_bring_back_a_damaged_namespace_that_was_deleted`, `an_sdk_loads_a_namespace_again_at_once_after_a_deletion_that_lost_receipts`, `a_duplicate_deletion_whose_receipt_is_lost_spares_the_next_namespace`, `a_first_attempt_that_arrives_after_a_deletion_is_dropped_if_its_client_has_hung_up`; `a_resend_whose_own_entry_was_lost_does_not_bring_back_a_deleted_namespace`, `a_resend_does_not_bring_back_a_damaged_namespace_that_was_deleted` in `testing/simulation/tests/scenarios/receipts.rs`; `resends_are_refused_for_a_day_after_a_deletion_that_lost_their_receipts`, `resends_are_refused_after_a_deletion_that_had_no_room_for_the_oldest_receipts` in `testing/simulation/tests/scenarios/damage/forgotten.rs`; `a_resend_does_not_bring_back_a_namespace_that_was_deleted_while_too_large_for_its_node` in `crates/freshet/tests/cluster/greedy/lasting.rs`

## How it showed

By reading, and then in the simulation and on real processes. A keyed write was acknowledged. Its node was replaced by one with too little memory for the backlog, which set the namespace aside, and the namespace
was deleted. A resend of the write then created it again, with the deleted row. The bucket was sound. The same happened after the loss of a segment.

## Cause

A deletion moves the receipts of the unindexed log into an object of their own, and takes them from the replica. The replica of a namespace that is damaged or set aside has no log.
That was harmless while a namespace was set aside only after five minutes, which is as long as receipts last. [A backlog that does not fit](small_node_keeps_backlog.md) is set aside at once.

## Fix

Such a deletion lists the log, and reads it 16 MiB at a time for its receipts alone. It [may do without them](revoked_log_is_never_digested.md) once the namespace has been unable to load for five minutes.
Its two tests were seen to fail without the fix, and to pass with it.

That left the receipts which cannot be had: an entry or an object of receipts is lost or damaged, an entry is too large for the node, or the node has no room for the oldest.
The deletion now saves a [gap](../../crates/storage/README.md#receipts) in their place, which expires when they would have. Until then, a change that matches no receipt is told that its outcome is unknown,
unless it has a key and a count of 0. A count of 0 alone is refused too, but the Python and TypeScript SDKs are then [deferred](../deferrals-and-probes.md), which gives a live call a key and a late attempt nothing.
A deletion, and the lifting of a hold, go by the same rule if an object of receipts is lost. `freshet import` [numbers its resends](import_resend_passes_the_gap.md), and so does `freshet erase`, whose purge a gap used to refuse.

Whatever a gap lets through must first pass [a probe of its connection](../deferrals-and-probes.md), once for each connection. A new load passes it, and a first attempt that its client gave up does not.
A proxy passes any probe. So a fetch must also have a token that is younger than the gap, and a client's own key gets a 429 until the gap ends if it [shows a proxy](refused_twin_is_applied.md#fix).

## Cost

The deletion of such a namespace takes a listing, and a read of its backlog. If those fail or outlast the request, it gets a 503, for at most five minutes.

For up to five minutes after a deletion that leaves a gap, an innocent resend gets a final 503, and so does a change with no retry count, or with no key from an SDK that cannot be deferred. A lost or damaged seal leaves a gap too, since it may have been an entry.
Behind a proxy, calls with a key wait out the gap, and so does `freshet import`. Time with no owner does not age a gap, so a call that waits through a takeover just after the deletion may be told that its outcome is unknown.
An earlier build keeps a gap but does not heed it, so the fix holds once the upgrade is complete.

## What failed

Refusing a key with no count after every gap was built, and mended `a_resend_whose_own_entry_was_lost_does_not_bring_back_a_deleted_namespace`. But it failed three tests of [the repair by deletion](lost_receipts.md), whose new load
sends just that. A node receives the same from both, and the record that could tell them apart is what the bucket lost. So that refusal was at first kept only where the bucket is sound. It [now holds in every gap](revoked_key_forgets_resends.md).

A late first attempt with a key could only be stopped by refusing, for five minutes, either the deletion or every write of a client that cannot be deferred. The first is the repair, and the second is the load that follows it. That price is paid only behind a proxy, since a probe does the job elsewhere.
Refusing its count of 0 and then taking its count of 1 was weighed. Two late attempts pass that, as they pass any exchange in which the client repeats nothing that the node has said.

A block of receipts in each entry, which a small node could read by range, was weighed. It is a new format for the log, and helps only if one entry is too large for a node: not if the receipts are, nor if the bucket lost them.

A draft noted in the floor which entries had keys, so as to refuse keys only if one of those was missing. It let resends through when the floor was old, or an object of receipts was lost, and was dropped.

## Attempts to break it

Someone else read the fix, and found nothing beyond what is left. It was not run.

Another broke it twice. [Its receipts could outgrow the node](deletion_outgrows_node.md), and [refused listings held it up for far more than five minutes](deletion_refused_for_long.md). Both are fixed.
On real processes, six deletions at once of a backlog of 255 MiB, with ids in its receipts, ended within 9 s on a node of 200 MiB, which stayed within that. In the simulation, a corrupt entry did not hide the receipt behind it.
Forged entries and a handover were only read about: a namespace that cannot be loaded is released, and never handed over.

An independent tester attacked the gaps on real processes. Six kinds of loss, with takeovers and an owner of `ae91e24a` in between, brought nothing back, and the gaps ended after about 310 s. With an entry too large for the node, 3 of 3 resends were refused, where `ae91e24a` applied all.
That tester got [an import's resend](import_resend_passes_the_gap.md) through, which is fixed.

A tester of records of requests made a keyed call again through the Python SDK, after its namespace had been deleted under a revoked key with that write unindexed. It was applied in 3 runs of 3. That is [the case which could not be told from a new load](#what-failed), and no further fix was tried.

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). While receipts are missing, every client's key is now refused, whatever its count: `a_late_first_attempt_with_a_key_does_not_bring_back_a_namespace_whose_log_was_lost`.
