# A restart in good order ended a purge's wait for a killed restore's PUT

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes
- **Test:** None. The tester's script passed once on real processes

## How it showed

A restore was killed with a PUT on its way, and the node was restarted during `erase`. That certified the name 9 s after the PUT was sent, and it landed at 25 s. No query saw it.

## Cause

The owner knew only in memory [that it must wait](purge_misses_restores_late_put.md). Its marker used to stay by chance, for the purge's receipt. Once a release left a reminder for receipts instead, nothing told the successor.

## Fix

An owner that ends a reservation leaves its marker in the bucket, as it does after an unanswered PUT of its own.

## Cost

Sweeps visit such a namespace twice, and until then its purge waits 40 s.

## What failed

A staged test got a 404 for the purge's status, with the fix and without it, and was taken out. That was not traced, so it may be a further bug.
