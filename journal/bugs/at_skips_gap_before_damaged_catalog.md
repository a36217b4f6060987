# `--at` gave an older backup if its own was gone and the next was damaged

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the fixes
- **Test:** `a_damaged_catalog_hides_no_gap_before_it` in `crates/freshet/tests/cluster/backup_safety.rs`

## How it showed

A catalog was gone, and the next was damaged. `restore --at` its time exited with 0, with the 10 rows of the backup before instead of 1,000.

## Cause

Only the next catalog shows [a gap](at_skips_deleted_catalog.md), and a damaged one was taken to show none.

## Fix

`--at` refuses, and names the damaged catalog and the time of the backup before it.
With that refusal taken out, the test fails: the restore succeeds, from the older backup.

## Cost

Before a damaged catalog, `--at` takes a backup's exact time, even if none is missing.
