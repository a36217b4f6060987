# An undeletion brought back a log's rows without its receipts

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of records
- **Test:** `an_undeletion_recovers_the_receipts_that_a_revocation_hid_from_the_deletion` in `testing/simulation/tests/scenarios/revoked_twins.rs`

## How it showed

A keyed write's first attempt was held up, its resend was applied, and the row was deleted. The customer's key was revoked
before those entries were indexed, and the namespace was deleted. The key came back, and the namespace was undeleted. The
first attempt then arrived, through a proxy that adds no header, and brought the row back.

## Cause

The deletion could not read the log, and left [a gap](deletion_forgets_receipts.md), which lets a key with a count of 0
through. The undeletion did read that log, but only for its rows.

## Fix

If a gap is on record, the undeletion saves the log's receipts in the swap that brings back its rows. They lose any answer
that holds ids or text, since they are stored outside the customer's key. Each keeps its age, unless that is ahead of the
owner's. No format changes.

The gap stays, since it may stand for other receipts too. So the older bug still covers an attempt that arrives before the
undeletion, one whose receipt the node has no room for, and an undeletion by an earlier build.

## Cost

An undeletion that has a log reads the undigested objects of receipts, to look for a gap. If it finds one, it stores the
log's receipts, which count towards the key's memory until they expire.
