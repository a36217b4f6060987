# A deletion that was the first to meet a revocation got a 424

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_deletion_that_is_the_first_to_meet_a_revocation_does_without_the_answers_that_hold_ids` in `testing/simulation/tests/scenarios/revoked_deletions.rs`

## How it showed

[A tester](../testers-of-scores-and-outlines.md) revoked a key and deleted its namespace at once. An unindexed write had an idempotency key and `return_affected_ids`.

## Cause

A deletion saves the receipts of the log that it drops, and those whose answers hold ids go under the customer's key. Every story waited 70 s after a revocation, by when the owner had dropped those answers.

## Fix

If the key is refused, a deletion saves only the receipts without their answers. The test failed without that.

## Cost

A resend of such a write is told that its outcome is unknown, even once the key is back. It is not applied.
