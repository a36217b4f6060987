# After a call had ended with a 424, its late first attempt undid a later write

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of tenants
- **Test:** `the_twin_of_an_attempt_that_got_a_424_undoes_nothing_now_or_after_its_receipt_has_expired`, `the_receipt_of_a_424_lasts_its_window_though_the_head_was_far_behind_the_log`

## How it showed

A relay held a write's first attempt, and its resend met a disabled customer's key. The key was enabled and the row overwritten. The first attempt then arrived and was applied, even under an `Idempotency-Key`.

## Cause

A 424 ends a call, but left no receipt.

## Fix

It leaves one, outside the customer's key. That keeps no answer, so the call can be made again once the key is back. It stops lower counts, and if the attempt [showed a proxy](refused_twin_is_applied.md#fix), any repeat once the namespace has changed (equal_count_twin_of_424).

At first that receipt never reached a digest. Nor did [that of any resend which changed nothing](idle_resend_is_forgotten.md). Both now leave a trace which says that nothing was done.
An attempt that finds only that trace may change nothing. A trace has no count, so a fresh receipt of the same kind overrules it, and a client that repeats its call all through a revocation is served.
So a call with two late twins is not safe, if the earlier of them gets a 424 of its own and the other follows within five minutes.

The receipt could also expire at once. Its owner could not read the log, and so dated it by the head's age, which may be far behind. The next owner that reads the log now moves the head's receipts on by the difference.
That also covers the lifting of a hold, and a refused deletion.

An attempt that is turned away with a 401, a 429 or a 5xx still decides nothing. An earlier attempt that got no answer then stays in doubt, as if it had never been resent.

## Cost

A change's 424 waits for two writes to the bucket. Behind a proxy, a queue of writes that is sent again within a day needs new keys. So does a resend that is made again over five minutes after its 424.
A head has one more field under `format-7`, and older receipts may last up to five minutes longer after a revocation.

## What failed

At first every attempt with no count left a receipt, and its repeat was let through if its own rows had not changed. That refused harmless queues of direct clients (replay_after_424_is_refused).
It also let a twin follow a deletion by filter (twin_of_424_follows_erasure), and let a write that had been applied before the 424 be applied again (a_424_lets_applied_write_repeat).

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). A key's 424 now stands as its answer. A twin with no key whose hang-up is hidden is the manual's one unknown outcome.

## With sealed calls

A refusal leaves a receipt too, so such a twin gets the 307 of [plain_resend](plain_resend.md) if it shows a proxy. What is left is listed there.
