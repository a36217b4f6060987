# An old SDK cannot delete one name twice in five minutes without a key

- **Status:** partly fixed
- **Harm:** lost service
- **Workaround:** Upgrade the SDK, or send a key.
- **Test:** `an_older_sdk_that_keeps_cookies_can_delete_a_name_again_and_no_copy_of_its_request_does`, `test_without_keys_a_name_can_be_used_and_deleted_twice` in `tests/clients/resends/test_copied_deletions.py`; `test_a_loader_can_clear_and_fill_a_namespace_again_and_again` in `tests/clients/resends/test_repeats.py`. Expected to fail: `test_an_old_sdk_can_use_and_delete_a_name_twice` in `tests/clients/resends/test_copied_deletions.py`
- **Left:** With an SDK that does not send `Prefer: respond-async`, such as 1.21, the second deletion of a name in five minutes raises an error and deletes nothing, unless the client has kept a cookie from an earlier change. It works with an `Idempotency-Key`.

## How it showed

The author of [the fix for a deletion that took effect twice](async_delete_applied_twice.md) saw that it would follow. The old bug lost a whole namespace, so the fix stays.

## Cause

The node receives the same bytes whether the second deletion is a new call or the transport's copy of the first. Both have a count of 0 and come on a live connection, after the name was
written again, if need be by another client. So a server either refuses both or applies both, and applying the copy erases a namespace.

## What was tried

A redirect that gives each attempt a key, which the SDK cannot follow. A cookie could carry such a key instead, at the price of one refused attempt for each deletion.
That was not built: it is a new exchange with clients, and would fail those that allow no retries.

## Fix

A deletion's first attempt is [deferred](../deferrals-and-probes.md): it gets a 202, and takes effect under a new key when the SDK fetches that. It needs no retry, so it works with `max_retries=0`.

An old SDK would follow a 303 instead. But if that GET fails it sends the DELETE again with no token, while the GET may still land. That could delete twice, so it keeps its error.

## Cost

One more round trip to a node for each deletion. Deleting a missing namespace leaves a receipt and an empty head for every current SDK, as it did for the asynchronous one.

## Attempts to break it

An independent tester had eight unchanged Python and TypeScript clients repeat the same small and large writes and deletions, under rate limits, through a random balancer to three nodes. No acknowledged call was missing from the next query.
With no fault, all 2,656 calls succeeded. With a node killed, 19 of 2,528 were told that their outcome was unknown, all while the balancer still sent attempts to it. With 8% of replies lost besides, 110 of 1,568 failed.

## Under the one rule

Treating such a deletion as a new call was weighed [with that rule](../one-rule-for-resends.md#what-was-kept), and would lose a namespace after one lost reply.

## With sealed calls

Python's older SDK keeps a [cookie](../sealed-calls.md#an-older-sdks-copy) that each reply renews, so one client can now delete a name as often as it likes, and a copy still deletes nothing. A deletion with no cookie is refused as before: that of a new client's first change, or of another language's SDK.
