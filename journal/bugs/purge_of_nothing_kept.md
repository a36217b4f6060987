# A deleted namespace that kept no past seemed purged while its rows were in the bucket

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_deleted_namespace_that_keeps_no_past_is_purged_before_it_is_said_to_be_gone` in `testing/simulation/tests/scenarios/undo.rs`

## How it showed

A tester deleted a namespace whose retention was 0, and asked for a purge. The POST and the GET both gave 404, which is documented to mean that nothing is left. The bucket still had its rows.

## Cause

A deleted namespace could be purged only while it had a restore point. Without one its objects are garbage, which waits for the grace period, or after a failure for a sweep.

## Fix

A purge is accepted for any name whose head has a `deleted_at`. Like every purge, it ends only once a listing has shown that the garbage is gone.
