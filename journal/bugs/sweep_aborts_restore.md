# A sweep aborted a running restore's uploads

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent reviewer of the design, by reading
- **Test:** `a_sweep_aborts_no_upload_of_a_running_restore` in `testing/simulation/tests/scenarios/backup_stores.rs`

## How it showed

A sweep that visited the name deleted the note of a restore's upload, which aborts it. On Azure an abort puts and deletes the object's key. By reading, that could delete a segment which the restore's retry had just finished.

## Cause

An owner took every upload that it had not begun for abandoned.

## Fix

It spares those of the epoch that a restore has reserved.
