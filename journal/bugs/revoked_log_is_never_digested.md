# A resend was applied again after five minutes, if a deletion could not keep its receipt

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the fixes
- **Test:** `a_resend_is_refused_long_after_the_deletion_of_a_damaged_namespace` in `testing/simulation/tests/scenarios/receipts.rs`; `no_first_attempt_is_refused_if_the_missing_receipts_would_have_expired` in `testing/simulation/tests/scenarios/damage/forgotten.rs`

## How it showed

A write was still in the log when its customer's key was revoked, and the namespace was deleted. Over five minutes later, its resend put the deleted row into the name's next life.

## Cause

The deletion left [a gap](deletion_forgets_receipts.md), which lasted five minutes and left nothing in a [digest](upload_outlasts_receipts.md). Nor did a lost object of receipts.
A deletion also dropped the expired receipts of a log that was not loaded, and did not read that log at all once it had been so for five minutes.

## Fix

A gap is digested like any receipt, and the head notes until when it counts. A deletion keeps expired receipts for the digest. If it cannot read them within 5 s, or reading may kill its node, it leaves a gap that stops only resends.
`verify` now reads the digests too.

## Cost

For a day after such a loss, the name refuses every resend that it does not know, and every key with no count. The error names the header that a new call needs. An SDK's call that is refused with a 429 is deferred, and so sees no error.
