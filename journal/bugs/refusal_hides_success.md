# Under a revoked key, the resend of an applied write gets a 424

- **Status:** open
- **Harm:** wrong answer
- **Found by:** [an outside check of the promises](../promises-at-format-8.md)
- **Test:** Expected to fail: `the_resend_of_an_applied_write_gets_its_first_answer_during_a_revocation` in `testing/simulation/tests/scenarios/revoked_twins.rs`
- **Left:** All of it. Send the same `Idempotency-Key` again once the namespace answers, before you take a new one.

## How it showed

A keyed write was applied, and its reply was lost. The customer's key was revoked, and the resend got a 424, in 3 runs of 3. A client that then takes a new key applies the write twice.

## Cause

The receipt is under the customer's key, and the refusal comes before any search for it.

## Fix

None was tried. [The outlines](../outlines.md) lie outside that key, and could be searched before refusing.
