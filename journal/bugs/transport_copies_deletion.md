# A deletion that is copied below the synchronous SDK can take effect twice

- **Status:** partly fixed
- **Harm:** lost data
- **Workaround:** Send an `Idempotency-Key`.
- **Test:** `test_a_deletion_through_urllib3_spares_the_next_namespace` in `tests/clients/resends/test_copied_deletions.py`; `a_transports_copy_of_a_resent_deletion_takes_no_later_namespace` in `testing/simulation/tests/scenarios/deferrals.rs`
- **Left:** A deletion that is not deferred, and that `Urllib3Transport` or a proxy sends twice, can delete a namespace which was created again meanwhile. That concerns the synchronous Python SDK 1.21, the SDKs for other languages than Python and TypeScript, and clusters without `format-5`. So can any other change of an SDK but TypeScript's undo a later one, if a proxy sends it twice. An `Idempotency-Key` closes both. `test_an_old_sdks_deletion_through_urllib3_spares_the_next_namespace` is expected to fail.

## How it showed

The tester who found [the same in the asynchronous client](async_delete_applied_twice.md) saw this by reading, and the test confirms it.

## Cause

The copy has the same retry count, and the SDK's headers do not say which transport it uses. So a node receives the same whether it is a copy or a new call.

## What was tried

A redirect that gives each attempt a key was built for the asynchronous client. It failed because that transport reads a request's body in a way that no redirected request allows, and this one reads it in the same way.
The refusal that protects the asynchronous client would protect this one too, but only by refusing every synchronous client's second deletion of a name as well. That was not done.

## Fix

A deletion's first attempt is [deferred](../deferrals-and-probes.md). Each copy of the DELETE gets a token of its own and deletes nothing. The SDK fetches only one, and copies of that fetch share its key.
If the first attempt never arrives, the resend is not deferred, and its copy is told that the outcome is unknown.

The fix for old SDKs that [was weighed](second_deletion_told_unknown.md#fix) is not safe.

## Attempts to break it

An independent tester fetched a deferred deletion from one node, wrote the name again, and fetched it from another: the new rows stayed. A `HEAD`, or a key that only reads, deleted nothing. The SDKs' raw and streaming calls, and a URL with `{region}/..`, all finished their deletions.
