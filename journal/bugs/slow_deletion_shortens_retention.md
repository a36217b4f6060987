# A deletion that was slow to be saved shortened the retention

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_deleted_state_is_kept_for_its_whole_retention_after_the_deletion_was_saved` in `testing/simulation/tests/scenarios/undo.rs`

## How it showed

A seed with a retention of 5 s held a deletion's swap for 1.3 s, and a query rightly saw the old state meanwhile. A branch as of that query's stamp was refused 3.9 s later.

## Cause

A restore point's time is in the very swap that deletes, so it counts from when that was sent.

## Fix

A deletion's point gets a sixteenth of the retention more. The deadline for purging already allows that much, for points that grow. From a retention of 32 minutes on, it covers the two minutes for which an owner tries to settle a swap.
A delay beyond the sixteenth is a [known limit](../../docs/known-issues.md#undo-backups-and-upgrades).

## Cost

A deleted namespace that had a retention stays that much longer.
