# After a failure, an SDK's new write of the same bytes can be refused as "outcome unknown" for five minutes

- **Status:** open
- **Harm:** broken promise
- **Test:** `a_new_write_of_the_same_bytes_is_applied_though_both_attempts_at_the_last_were_answered` in `testing/simulation/tests/scenarios/given_up.rs`
- **Left:** Without an `Idempotency-Key`, writing the very same bytes again within five minutes of a lost reply, or with a first attempt that fails, can raise an error and change nothing, where it used to be only delayed. `a_new_write_of_the_same_bytes_is_applied_though_both_attempts_at_the_last_were_answered` is expected to fail.

## How it showed

By comparing the guarantees with those of `2dae3d4`. [Promise W11](../../docs/promises.md#writes) says that such a write is only delayed, and the guarantees had gained a condition.

## Cause

It came with the fix of [resend_after_lost_reply](resend_after_lost_reply.md). Once some bytes have been applied with one retry count, the same bytes with a higher count may be that call's resend.

## Fix

None is possible without bringing that bug back. A node receives the same requests whether the attempt is a late resend, which must not be applied, or belongs to a new call, which should be.
An error is better than a deleted row that comes back. A client that sends a key meets neither.
