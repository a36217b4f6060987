# Beside `delete_by_filter`, "only if newer" let an older version in

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the SDKs
- **Test:** `a_delete_by_filter_lets_no_older_version_past_the_condition_of_its_upserts` in `testing/simulation/tests/scenarios/partial_writes.rs`

## How it showed

A document was replaced by a delete of its chunks and their upserts, under the manual's condition on versions. Version 1 replaced version 2, with a 200.

## Cause

The delete comes first, so each upsert was of a new id, and no condition applies to those.

## Fix

The write gets a 400 if its condition compares with `$ref_new`, and fails for a row that its delete would take.

Refusing every conditional upsert of a deleted row was proposed. But to delete an expired lock and insert it if absent is a sound use of the documented order, and so is a newer version.

## Cost

Such a write reads the rows that it both deletes and upserts.
