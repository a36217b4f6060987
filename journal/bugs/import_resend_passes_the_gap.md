# An import's resend created a namespace again that had been deleted as a repair

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `an_import_numbers_its_resends_and_stops_when_it_is_told_to` in `crates/freshet/tests/cluster/import_export.rs`

## How it showed

An independent tester of [the fix for forgotten receipts](deletion_forgets_receipts.md) found it, in 3 of 3 runs. A batch's reply was lost, the bucket lost its entry, and the namespace was deleted. The import's resend brought it back.

## Cause

A resend had a key and no retry count, which after a repair passes for the start of a new load. The import also repeated a request that a node had finally refused.

## Fix

Each attempt says how many earlier ones may have been applied, and a final refusal ends the import. The test failed without the fix.

## Cost

Nodes now treat an import's resends as they do an SDK's. So [if two die while they have one batch](innocent_resend_refused.md), the import stops and says where to go on, where it used to try a third.

## Attempts to break it

Another tester reran the case, and the namespace stayed deleted in 3 of 3. Twenty imports through 31 kills of nodes all finished with the right rows.
