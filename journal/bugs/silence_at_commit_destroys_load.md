# A short silence of the bucket during a commit destroyed a finished load

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of stored data and a bad store
- **Test:** `a_commit_that_cannot_store_its_receipt_leaves_the_load_for_its_resend` in `testing/simulation/tests/scenarios/load_conditions.rs`

## How it showed

Two and four of 20 commits that met a silence of 7 s got a 503, and their resends a 409. A staged copy was dropped in the same way, and then took a later snapshot.

## Cause

The swap took the load or the copy from its holder first. It could then still fail as it opened the segments, stored its marker or stored its receipts.

## Fix

A holder makes an *offer*, from which the swap drafts its head. It takes the objects only just before it sends that head. The swap is now a file of its own, in three steps.

The first form kept every offer that failed. An undeletion that a purge had overtaken was then offered for ever, which `a_purge_overtakes_an_undelete_that_is_under_way` caught. An offer that no longer fits the head is dropped.

## Cost

None. A load no longer checks for room before the swap does, since a refusal there costs it nothing.
