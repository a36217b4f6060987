# A restore's folds overran `--memory`

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** an independent tester of backups
- **Test:** `a_restore_keeps_to_its_memory_though_logs_are_far_smaller_than_their_rows` in `testing/simulation/tests/scenarios/backup_stores.rs`

## How it showed

A log of 135 KiB whose rows lacked a nullable vector took 136 MB under `--memory 64MiB`. Many such folds could run at once.

## Cause

A fold was charged by its entries' stored size, which leaves out the stand-ins for absent vectors.

## Fix

Once it has read the entries, a fold that needs more gives its share back, waits for the true amount, and reads them again. One that needs more than all of `--memory` runs alone, as a large segment does.
