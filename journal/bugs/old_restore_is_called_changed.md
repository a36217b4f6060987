# A namespace that an earlier release restored was called changed

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the operator's tools
- **Test:** `what_an_earlier_build_restored_counts_as_restored_until_it_is_written` in `testing/simulation/tests/scenarios/backups.rs`

## How it showed

f7ab0146 restored a namespace, and nobody touched it. The same command of a later build said that it had changed, and exited with 1.

## Cause

With no stamp on record, `is_as_restored` took `created_at` for the time of the restore. f7ab0146 kept the backup's.

## Fix

With no record of a restore, the namespace is unwritten if its log has had no entry since the epoch of the uploaded segments.

## What it does not cover

Such a namespace is still called changed once a refused write's receipt has been indexed, or if the name was used before the restore and no uploaded segment is left.
