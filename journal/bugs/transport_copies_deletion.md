# A deletion that is copied below the synchronous SDK can take effect twice

- **Status:** partly fixed
- **Harm:** lost data
- **Test:** `a_proxys_copy_of_an_older_sdks_write_undoes_nothing_and_its_next_call_is_applied`, `test_an_older_sdk_can_repeat_its_changes_but_no_copy_of_one_undoes_another`, `a_write_takes_effect_once_whichever_of_its_requests_a_proxy_or_a_runtime_sends_again`, `test_a_deletion_through_urllib3_spares_the_next_namespace`, `every_current_sdk_can_clear_a_name_again_and_no_copy_of_its_request_does`, `a_transports_copy_of_an_older_sdks_deletion_takes_no_later_namespace`
- **Left:** A copy with no mark: one by a proxy that gives requests no id, by the runtime of an old SDK for Java or TypeScript, or of a plain `DELETE`. [It cannot be told from a new call](../sealed-calls.md#what-a-node-cannot-tell). `a_copy_of_an_older_sdks_write_that_has_no_mark_undoes_nothing` shows it.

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

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). Every attempt of a current SDK is now deferred, whatever its size and its way. A proxy must not resend an older SDK's POST, as the manual says.

## With sealed calls

Behind a proxy that gives each request an id, an older SDK's attempt has a [mark](../sealed-calls.md#an-older-sdks-copy), and a second with the same mark undoes nothing. The call is then told that its outcome is unknown. The tester's nginx gives no id, so its script still shows the bug. To go by a cookie mended that, and was undone, since it refused ordinary repeats.
