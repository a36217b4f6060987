# A restart in good order ended a purge's wait for a killed restore's PUT

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the fixes
- **Test:** `no_restart_ends_the_wait_for_the_late_upload_of_a_killed_restore` in `testing/simulation/tests/scenarios/backup_purges.rs`

## How it showed

A restore was killed with a PUT on its way, and the node was restarted during `erase`. That certified the name 9 s after the PUT was sent, and it landed at 25 s. No query saw it.

## Cause

The owner knew only in memory [that it must wait](purge_misses_restores_late_put.md). Its marker used to stay by chance, for the purge's receipt. Once a release left a reminder for receipts instead, nothing told the successor.

## Fix

An owner that ends a reservation leaves its marker in the bucket, as it does after an unanswered PUT of its own.

## Cost

Sweeps visit such a namespace twice, and until then its purge waits 40 s.

## What failed

A first test got a 404 for the purge's status, with the fix and without it. That was [a further bug](purge_status_ends_in_404.md), which takes no restart.
That test also had three nodes, and could not fail, since the claim after a handover leaves a marker anyway. The present one has one node. Without the fix, the purge ends before the PUT lands.
