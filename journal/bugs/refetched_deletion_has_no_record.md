# An acknowledged deletion of rows had no audit record

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of access
- **Test:** `a_fetch_that_is_answered_from_its_receipt_is_logged_as_a_deletion_would_be`

## How it showed

A deferred write of 600 deletes was applied, and its router was lost before it answered. The next fetch got its 200, and no log had a record.

## Cause

That fetch was answered from the receipt, without the body. Only parsing the body marked a write as one that removes, so it passed for one that only adds.

## Fix

Such an answer has `from_receipt`, and is logged and waited for as a deletion is. An outcome does not show a dropped attribute, so it is not enough to look at its counts.

## Cost

A repeated fetch of a plain upsert is logged too.
