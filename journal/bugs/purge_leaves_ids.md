# A purge said that it was done while receipts still held deleted ids

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_purge_is_not_done_while_a_receipt_holds_a_deleted_id`, `a_receipt_keeps_no_deleted_id_past_a_deadline_of_under_five_minutes` in `testing/simulation/tests/scenarios/keys.rs`; `nothing_in_an_encrypted_receipt_reads_its_answer_but_the_key_does` in `crates/storage/src/receipts/encrypted_answers.rs`

## How it showed

A keyed deletion with `return_affected_ids` stored an e-mail address in its receipt. `is_purging` turned false while that was in the bucket, and with `--purge-within 20s` it was still there after the deadline.

## Cause

A purge did not look at receipts, which last five minutes whatever the deadline.

## Fix

The head says which objects of receipts hold no ids. When a request to purge has been indexed, it lists the others beside its segments, and is not done until they have expired and been deleted. Later receipts do not put it off.

A deadline cannot wait like that. So with a `--purge-within` of under an hour, an answer that may hold ids is encrypted under the client's `Idempotency-Key`, and neither that key nor the hash that decrypts is stored.
A repeat brings the key, and gets its first answer from any owner. The encrypted bytes do stay for the receipt's five minutes, and **whoever can read the bucket and guess the key can read them.** The documents ask for random keys.
A purge on request does not rely on that, and waits for encrypted receipts too, [unless the key is a random UUID](purge_waits_for_receipts.md).

## Cost

A purge on request takes up to five minutes. One flag for each object in the head, a new stored variant, and one more SHA-256 for each new key. The storage crate uses the cryptographic library that TLS already brought in.

## What failed

Rewriting receipts without their ids would also meet a short deadline. But a key's resend is promised its first answer for five minutes, and the ids that a filter deleted are in nothing else.

## Attempts to break it

The first fix, which only made a purge on request wait, left the ids past a short deadline. The encryption was added for that, and its test fails without it.
The whole case now passes on a debug build.

The encryption was attacked later, on a release build of `0adb3183` with `--purge-within 2m`. A keyed delete and a keyed refusal were repeated after a rolling restart, on a new node with the default setting after all were killed,
and after the namespace was deleted and created again. Each time the delete gave its first answer with its id and deleted nothing, the refusal stayed a 400, and another request under the key got a 422. The bucket was not searched again.
