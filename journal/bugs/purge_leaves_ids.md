# A purge said that it was done while receipts still held deleted ids

- **Status:** partly fixed
- **Harm:** broken promise
- **Test:** `a_purge_is_not_done_while_a_receipt_holds_a_deleted_id` in `testing/simulation/tests/scenarios/keys.rs`
- **Left:** With a `--purge-within` of under five minutes (the default is a day), a keyed write that returned ids keeps them in the bucket for five minutes all the same. `a_receipt_keeps_no_deleted_id_past_a_deadline_of_under_five_minutes` is expected to fail.

## How it showed

A keyed deletion with `return_affected_ids` stored an e-mail address in its receipt. `is_purging` turned false while that was in the bucket, and with `--purge-within 20s` it was still there after the deadline.
The first half of that case now passes. The second does not.

## Cause

A purge did not look at receipts.

## Fix

The head says which objects of receipts hold no ids. When a request to purge has been indexed, it lists the others beside its segments, and is not done until they have expired and been deleted. Later receipts do not put it off.

## Cost

Such a purge takes up to five minutes. One flag for each object in the head.

## What failed

Rewriting receipts without their ids would meet a shorter deadline. But a key's resend is promised its first answer for five minutes, and the ids that a filter deleted are in nothing else.
So the two promises conflict below five minutes, unless the ids are encrypted under the client's key. That was not built.
