# A restore that spanned the turning on of `format-8` was in no poll or following backup

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_restore_that_spans_the_turning_on_of_polls_is_found_by_them` in `testing/simulation/tests/scenarios/backup_histories.rs`

## How it showed

The feature was turned on during the upload. The namespace arrived a minute later, with no note and no `$written_at`.

## Cause

The roster was read once, before the upload.

## Fix

While the feature is off, it is read again before the swap, for the stamp, and after it, for the note.

## Cost

Two more reads for each namespace, only in a cluster without the feature.
