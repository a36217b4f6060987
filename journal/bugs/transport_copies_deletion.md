# A deletion that is copied below the synchronous SDK can take effect twice

- **Status:** partly fixed
- **Harm:** lost data
- **Workaround:** Send an `Idempotency-Key`.
- **Test:** `test_a_deletion_through_urllib3_spares_the_next_namespace` in `tests/clients/resends/test_copied_deletions.py`; `a_small_write_or_a_resend_that_a_known_proxy_sends_again_takes_effect_once`, `a_late_copy_of_a_first_attempt_that_was_refused_is_not_applied`, `every_current_sdk_can_clear_a_name_again_and_no_copy_of_its_request_does`, `a_transports_copy_of_a_resent_deletion_takes_no_later_namespace` in `testing/simulation/tests/scenarios/deferrals.rs`
- **Left:** No deletion takes effect twice. But a proxy that is set to resend a POST, which HTTP forbids, can still have a change with no key applied twice if it is over 1 KiB, if its SDK fetches no deferred answer, or if the proxy adds no header. `a_write_that_a_proxy_sends_again_after_a_lost_reply_takes_effect_once` is expected to fail.

## How it showed

The tester who found [the same in the asynchronous client](async_delete_applied_twice.md) saw this by reading, and the test confirms it.

## Cause

The copy has the same retry count, and the SDK's headers do not say which transport it uses. So a node receives the same whether it is a copy or a new call.

## What was tried

A redirect that gives each attempt a key was built for the asynchronous client. It failed because that transport reads a request's body in a way that no redirected request allows, and this one reads it in the same way.

## Fix

A deletion's first attempt is [deferred](../deferrals-and-probes.md). Each copy of the DELETE gets a token of its own and deletes nothing. The SDK fetches only one, and copies of that fetch share its key.
If the first attempt never arrives, the resend is not deferred, and its copy is told that the outcome is unknown.

So is the copy of any other deletion that is not deferred. The SDKs for Go, Java, Ruby and C# are now deferred as Python's is. Go's was thought to send a request again after a failed fetch, but no release does. Those for Go and Ruby were run, and the other two were read.

A node receives the same from a proxy's resend of a write as from a new call. Only deferring every write tells them apart. [That was built](runtime_copies_a_write.md#what-failed) for TypeScript, and is kept only for runtimes that need it: a large write then fails with the node that holds it.
A change of up to 1 KiB needs no such node, so it is always deferred if it [shows a proxy](refused_twin_is_applied.md#fix). There, a resend of any size whose count has been applied changes nothing.

A first attempt that was refused, or changed nothing, used to leave no receipt, so its late copy passed for a first write. It now leaves one if its SDK fetches answers, and the copy is deferred.

## Cost

A client that sends a count but fetches nothing, such as the Python SDK 1.21, needs a key to delete one name twice in five minutes.
Behind a proxy, a small change takes one more round trip to a node. An SDK's call that changes nothing waits for a write to the bucket, as one with no header does.

## Attempts to break it

An independent tester fetched a deferred deletion from one node, wrote the name again, and fetched it from another: the new rows stayed. A `HEAD`, or a key that only reads, deleted nothing. The SDKs' raw and streaming calls, and a URL with `{region}/..`, all finished their deletions.
