# A keyed resend got a 404, though its first attempt had been applied

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester who checked records against the promises
- **Test:** `a_key_whose_answer_is_hidden_by_a_revocation_gets_no_404_in_its_place` in `testing/simulation/tests/scenarios/revoked_twins.rs`

## How it showed

A keyed write with `"create_namespace": false` was applied. The customer's key was revoked, and the namespace deleted. The write's resend got a 404, but an undeletion brought its row back.
A duplicate whose first attempt had got a 400 could get a 404 in the same way.

## Cause

A resend whose first answer is unknown gets no definite refusal. A 404 was exempt, since a deletion used to leave nothing of any change.

## Fix

A request with its client's own key is no longer exempt, and is told that its outcome is unknown. An SDK's resend with no key still gets the 404, as the manual says.

## Cost

A keyed change of an absent namespace, even its deletion, gets a final 503 in place of a 404 if its key is over five minutes old, or if receipts are missing and its count is not 0.
