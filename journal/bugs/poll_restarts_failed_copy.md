# Polls of one copy gave different endings

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `no_poll_makes_a_copy_that_was_reported_as_failed` in `testing/simulation/tests/scenarios/background_copies.rs`, and `a_revoked_key_does_not_make_a_poll_say_that_a_finished_copy_has_failed` in `crates/freshet/tests/cluster/customer_keys.rs`

## How it showed

Independent testers found three ways. A copy ended with a 424, and a poll through another node then made it
(`poll_restarts_failed_copy`). A copy that had succeeded was reported as failed while its key was revoked
(`finished_copy_is_reported_failed`), or once it had filled a quota (`poll_denies_finished_copy`).

## Cause

A node took the failure of its own attempt for the ending of the copy. The owner kept no receipt of a 403 for a missing
right, a 424 or a 500. It also looked at quotas and receipts before the success that its head had recorded.

## Fix

The owner looks for that success first, and saves a receipt of those failures. A 424, 429 or 5xx that it has not
recorded is given as the status of the poll itself, and is not remembered.

## Cost

Receipts have two more kinds of refusal, under `format-7`.
