# A write that was resent with no header landed again after a later delete

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `behind_a_proxy_a_repeat_undoes_a_change_only_once_its_client_has_followed_a_redirect`, `behind_a_proxy_a_held_deletion_takes_no_later_namespace`, `test_curl_gets_no_redirect_that_it_could_take_for_success`, `a_late_attempt_with_neither_header_is_dropped_and_a_live_clients_repeat_is_applied`, `an_abandoned_plain_repeat_undoes_no_kind_of_change_whatever_its_first_answer_was`
- **Left:** A twin whose proxy hides the hang-up and adds no header, or whose client is not known to follow redirects, has the bytes and the connection of a new call, so [no fix is possible](../sealed-calls.md#what-a-node-cannot-tell) that refuses no such client. `a_held_attempt_that_shows_no_sign_of_a_proxy_undoes_nothing` shows it.

## How it showed

A plain HTTP client timed out in a partition, resent its upsert, and later deleted the row. The first attempt then arrived, ahead of its hang-up, and the row came back.

An independent tester of the clients found that the Python SDK 0.4.1 resends so too, after a lost reply (`old_sdk_resend_brings_row_back`).

## Cause

Take two clients that send no header. One upserts a row, deletes it, and upserts it again on purpose. The other's first upsert is delayed, so it resends that, deletes the row, and the delayed attempt arrives.
The network can hold the second client's hang-up for as long as it likes. So the node receives the same bytes, on the same connections, at the same times. It must apply the first client's last request and must not apply the second's, and no rule that only listens does both.
Nor does the age of a connection help, since a proxy or a delayed handshake opens a new one.

## Fix

Such a change now leaves a receipt like any other. A repeat within five minutes gets a 409, which names `Idempotency-Key`, if it would change something and what it acts on has changed since its last answer.
A repeat that changes nothing is answered, and an answer that rows remain leaves no receipt. A new owner takes everything to have changed.
The repeat of a refused change is applied if it would undo nothing, once its connection has passed a probe.

An attempt that was never resent is a first write, whose client was told nothing. `--require-idempotency-key` refuses those too. What a deletion can lose is [a bug of its own](deletion_forgets_receipts.md).
The parts of the window that are the server's own are closed separately: a [slow body](slow_upload_outlasts_key.md), an unseen hang-up and a frozen router.

## Cost

A client with no headers needs a key to write a value back, delete a name again or purge again within five minutes. Its changes now cost what keyed ones do: a SHA-256 of the body, an object of receipts for each fold,
a PUT even if nothing changes, and a head even for a name that does not exist.

## What failed

The first fix [probed the connection](../deferrals-and-probes.md) of a repeat. That passes for a proxy's connection, and for a live client's resend.

A draft applied a repeat again if nothing else had changed. Seed 16 showed a batch whose second run deleted the rows that its first had patched.

## A check that conflicts with this

An earlier tester's check of the SDKs, `sdk_repeats.py`, fails in one of its four cases. A client with no header upserts a row, an SDK deletes the namespace, and the first client sends the very same bytes again.
The check wants that applied, and it gets the 409. But those are the requests of this bug, in which the third is a late duplicate that brings a deleted row back.
The connection is open in both, if the duplicate is a live client's resend or a relay has held it. So no node can pass that case and keep the row deleted.

What the case is meant to show does hold: the deletion's resend spares the new namespace. All four cases pass with the Python SDK if the second upsert has another value.

## Under the one rule

The sections above describe the time before [one rule for resends](../one-rule-for-resends.md). The 409 is gone, since it refused ordinary use. The probe stays. A twin whose hang-up is hidden is the manual's one unknown outcome.

## With sealed calls

A repeat that shows a sign of a proxy, comes from a library that follows redirects, and would undo something, gets a 307 that only a waiting client can follow. [The design](../sealed-calls.md#a-held-attempt-with-no-key) has the table of clients, and what that costs.
