# After a failure, an older SDK's new write of the same bytes can be refused as "outcome unknown" for five minutes

- **Status:** partly fixed
- **Harm:** broken promise
- **Workaround:** Upgrade the SDK, or send an `Idempotency-Key`.
- **Test:** `a_repeat_is_applied_though_its_first_attempt_never_arrived`, `test_rows_can_be_put_and_deleted_in_turn_after_a_lost_reply`, `test_rows_can_be_put_and_deleted_in_turn_under_a_rate_limit`. Expected to fail: `a_new_write_of_the_same_bytes_is_applied_though_both_attempts_at_the_last_were_answered` in `testing/simulation/tests/scenarios/given_up.rs`
- **Left:** Only an SDK that does not send `Prefer: respond-async`, such as 1.21, still meets it: its new call of the same bytes cannot be told from a resend. `an_older_sdks_repeat_that_could_be_a_late_resend_is_told_unknown_and_changes_nothing` shows the refusal, and [a section below](#why-counts-alone-cannot-do-it) that no server can avoid it.

## How it showed

By comparing the guarantees with those of `2dae3d4`. [Promise W11](../../testing/promises.md#writes) says that such a write is only delayed, and the guarantees had gained a condition.

## Cause

It came with the fix of [resend_after_lost_reply](resend_after_lost_reply.md). Once some bytes have been applied with one retry count, the same bytes with a higher count may be that call's resend.

## Fix

A first attempt that would be refused is [deferred](../deferrals-and-probes.md) instead, which gives its call a key. One that cannot be waits up to 20 s for its key's rate limit.
What is left has no first attempt to defer. Only deferring every write would tell its resend from that of the earlier call, and that would add a round trip to each.

## Why counts alone cannot do it

A node receives the same requests whether the attempt is a late resend, which must not be applied, or belongs to a new call, which should be.
An error is better than a deleted row that comes back. A client that sends a key meets neither.

The official Python SDK shows it too: an upsert lost its reply and its resend got a 200, the row was deleted, and the same upsert then raised a 503.
The node sees count 0 applied, count 1 answered, a delete, count 0, and count 1. It sees the very same from two calls, A and B: A's first attempt is applied and loses its reply, B's is delayed,
B's resend is answered, the row is deleted, B's first attempt arrives, and then A's resend. Applying the fourth request would undo a delete that followed B's 200, and applying the fifth would apply A twice.
So no rule on counts and bytes does all three: answer a harmless resend with a 200, apply each call at most once, and let this repeat through.

One way in has been closed. A full backlog used to give the repeat a 429, and its resend was then in doubt, with no fault anywhere. A repeat now waits for room for up to 20 s, as a partial write by filter does
(`an_sdks_repeat_of_a_write_waits_for_room_where_a_new_write_gets_a_429`). So its 429 comes late. It is still refused at once for lack of memory for its body, or if the receipts cannot be looked at within 100 ms.

## What failed

These were weighed, and not built.

- Answering "outcome unknown" to every resend of an applied write would leave no receipt to be overtaken by. But every lost reply would then be an error in the application.
- Leaving no receipt for the 200 lets one delayed attempt bring a deleted row back.
- Letting count 1 through just after a refused count 0 is a guess. [One like it](resend_after_anothers_429.md) applied a call twice.
- A redirect with a token would show that count 0 has a live client, since an abandoned attempt follows no redirect. TypeScript follows none, but the fix is this idea with a 202.

## Attempts to break it

An independent tester had eight unchanged Python and TypeScript clients repeat the same small and large writes and deletions, under rate limits, through a random balancer to three nodes. No acknowledged call was missing from the next query.
With no fault, all 2,656 calls succeeded. With a node killed, 19 of 2,528 were told that their outcome was unknown, all while the balancer still sent attempts to it. With 8% of replies lost besides, 110 of 1,568 failed.

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). No current SDK meets it any more.
