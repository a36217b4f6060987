# One call of the asynchronous Python SDK can outlast its receipt, and undo a later write

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `a_resend_undoes_nothing_however_long_its_call_was_stuck` in `testing/simulation/tests/scenarios/resends.rs`; `a_resend_is_recognised_an_hour_after_its_namespace_was_released` in `testing/simulation/tests/scenarios/repeats.rs`
- **Left:** `AsyncTurbopuffer` puts no time limit on an upload. If a large write's reply is lost, and the network then stalls its resend for over five minutes, the next resend is applied again, even under a key, if another process owns the namespace by then or the node's table has overflowed. Limit the whole call to four minutes, as with `asyncio.timeout(240)`. `a_resend_is_recognised_an_hour_later_by_another_node` is expected to fail.

## How it showed

An independent tester of the clients found it on `ae91e24a`. An upsert of 1,000 rows was applied, and its reply lost. A row was deleted. The first resend met a relay that read nothing for 335 s, and the second brought the row back, in 6 of 6 runs.
The synchronous SDK gave up instead, and after a stall of 100 s the asynchronous one was told that its outcome was unknown.

## Cause

Receipts last five minutes. The documents said that the SDKs' default timeouts keep a call within that, and this client has none for an upload.

## Fix

A node keeps a short hash of each change in memory for a day, even once the namespace is released, and refuses a match whose count is above 0. The hashes are not stored.
That remains to be built: it needs objects that outlast a namespace's receipts without keeping its marker, and that are merged so that a busy namespace's resend reads few of them.

## Cost

The table takes up to an eighth of a key's memory for receipts, and at most 160 MiB, which lasts a day at 20 changes a second on the node. An SDK's new call of the same bytes that needs a resend may be told that its outcome is unknown for up to two days, and not five minutes.

## Why no node can fix it wholly

The stall has no bound, so the call can outlast any time for which receipts are kept, and keeping them for ever would take unbounded memory. Without a receipt, the node receives just what it would if the earlier attempts had never arrived.
It must apply that, or no SDK could get past a lost connection or a 429. The SDK's headers give neither the time at which the call began nor anything else that names it.
