# After one lost reply, an SDK cannot write the same bytes again for five minutes

- **Status:** open
- **Harm:** lost service
- **Test:** `a_write_can_be_repeated_on_purpose_after_one_of_its_replies_was_lost` in `testing/simulation/tests/scenarios/same_bytes.rs`
- **Left:** After an SDK's reply was lost and its resend succeeded, a new call of the very same bytes that would change something gets "outcome unknown" for up to five minutes, and is not applied. An `Idempotency-Key` avoids it. `a_write_can_be_repeated_on_purpose_after_one_of_its_replies_was_lost` is expected to fail.

## How it showed

With the official Python SDK, an upsert lost its reply and its resend got a 200. The row was deleted. The same upsert then raised a 503, though nothing had failed in that call.
A 429 to a repeated write's first attempt can end in the same way. With no lost reply and no refusal, repeats succeed. This came with the fix of [resend_after_lost_reply](resend_after_lost_reply.md), which was a wrong answer and so worse.

## Cause

The node sees count 0 applied, count 1 answered, a delete, count 0, and count 1. It sees the very same from two calls, A and B: A's first attempt is applied and loses its reply, B's is delayed,
B's resend is answered, the row is deleted, B's first attempt arrives, and then A's resend. Applying the fourth request would undo a delete that followed B's 200, and applying the fifth would apply A twice.
So no rule on counts and bytes does all three: answer a harmless resend with a 200, apply each call at most once, and let this repeat through.

## What failed

These were weighed, and not built.

- Answering "outcome unknown" to every resend of an applied write would leave no receipt to be overtaken by. But every lost reply would then be an error in the application.
- Leaving no receipt for the 200 lets one delayed attempt bring a deleted row back.
- Letting count 1 through just after a refused count 0 is a guess. [One like it](resend_after_anothers_429.md) applied a call twice.
- A redirect with a token would show that count 0 has a live client, since an abandoned attempt follows no redirect. That may be a real fix, but it changes the protocol for every SDK and proxy.
