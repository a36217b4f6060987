# One call of the asynchronous Python SDK can outlast its receipt, and undo a later write

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `a_resend_undoes_nothing_however_long_its_call_was_stuck` in `testing/simulation/tests/scenarios/resends.rs`; `a_resend_is_recognised_an_hour_after_its_namespace_was_released`, `a_resend_is_recognised_an_hour_later_by_another_node` in `testing/simulation/tests/scenarios/repeats.rs`; `a_late_resend_undoes_nothing_in_a_later_life_of_its_name_whoever_owns_that`, `a_key_gets_its_first_answer_for_a_day_whatever_its_count`, `new_keys_make_no_reads_of_what_their_owner_has_stored`, `a_digest_lasts_for_a_day_and_is_then_collected_unprompted` in `testing/simulation/tests/scenarios/digests.rs`. Expected to fail: `a_resend_is_recognised_two_days_later` in `testing/simulation/tests/scenarios/digests.rs`
- **Left:** A current SDK's call with no key is safe from this, since [its token](../one-rule-for-resends.md) expires before its receipt. But `AsyncTurbopuffer` puts no time limit on an upload. If a large write's reply is lost, and the network then stalls its resend for over a day, the next resend with a key, or from an older SDK, is applied again. Limit the whole call, as with `asyncio.timeout(240)`.

## How it showed

An independent tester of the clients found it on `ae91e24a`. An upsert of 1,000 rows was applied, and its reply lost. A row was deleted. The first resend met a relay that read nothing for 335 s, and the second brought the row back, in 6 of 6 runs.
The synchronous SDK gave up instead, and after a stall of 100 s the asynchronous one was told that its outcome was unknown.

## Cause

Receipts last five minutes. The documents said that the SDKs' default timeouts keep a call within that, and this client has none for an upload.

## Fix

Before receipts are dropped, a short hash of each goes into a [digest](../../crates/storage/README.md#digests) in the bucket, which the head names for a day, through any deletion.
An attempt with its client's key, or a count above 0, looks there, and in the expired receipts that are not digested yet, before it is queued. If it finds its hash, it changes nothing.
At first only the count led there, so a program that repeated a call under its key was stopped for only five minutes. [Lost receipts](revoked_log_is_never_digested.md) count for a day too.

## Cost

A namespace that is written stores one more object about every five minutes, for which it reads its receipts back. That takes 16 bytes a change, times the merges that the change goes through, for a day.
First attempts with no key read nothing more. Once a namespace's clients send keys, its owner keeps what it stores in memory, and its digests in the block cache, so keys take reads only after a move or an eviction.
At 4,000 changes a second a day's digests come to 5.5 GB, and each key is sought in 576 blocks. That was not measured. A key cannot be used again for a day.
With nothing cached, a look-up reads one block of about 9 KB from each digest, or two with a key: a namespace has one digest for up to 4,096 changes a day, about ten at 20 a second, and 288 at most if it keeps one owner.
An SDK's new call of the same bytes that needs a resend may be told that its outcome is unknown for a day, and not five minutes. Until `format-7` is on, nothing is kept beyond five minutes.

## What failed

The hashes were first kept in a node's memory, which a restart or a takeover lost. Keeping digests under their namespace's prefix was weighed. Each namespace would then keep a marker for a day, and be opened once more only to delete them.

## Why no node can fix it wholly

The stall has no bound, so the call can outlast any time for which receipts are kept, and keeping them for ever would take unbounded memory. Without a receipt, the node receives just what it would if the earlier attempts had never arrived.
It must apply that, or no SDK could get past a lost connection or a 429. The SDK's headers give neither the time at which the call began nor anything else that names it.
