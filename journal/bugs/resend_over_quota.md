# The resend of an applied write got a 403 at its key's quota, which says that nothing was applied

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `the_resend_of_a_write_that_reached_a_limit_is_not_refused` in `crates/freshet/tests/cluster/key_limits.rs`

## How it showed

A keyed write took its namespace past `max_namespace_bytes`, and its resend got a 403. It now gets the first answer, and the case passes.

## Cause

Quotas were checked before the receipts.

## Fix

A refusal for a quota, the one on pins included, goes through the sequencer like any other. A key gets its first answer, and an SDK's resend is told that the outcome is unknown. If there was no earlier attempt, the refusal leaves a receipt.

## Cost

A keyed or resent refusal takes a PUT. One for `max_namespaces` leaves an empty head under the refused name.

## Attempts to break it

The case that showed it passes on a release build. The test gets the 403 when the fix is taken out.
