# A search by prefix showed the rows of a restored hold

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of upgrades
- **Test:** `nothing_is_restored_into_a_cluster_that_could_misread_it` in `testing/simulation/tests/scenarios/backups.rs`

## How it showed

A hold that was made by a copy was restored where `format-7` was off, and was then searched by prefix. So was a branch that `f7ab0146` had restored.

## Cause

Such a cluster cannot store a hold's mark, so the restore dropped it. The older build moved the time of the last change.

## Fix

The restore refuses such a hold until `format-7` is on.

## What no fix can cover

A hold that `f7ab0146` has restored has the same head as a branch that was written, locked and restored, which must be searched. Branch it again, and delete the original.
