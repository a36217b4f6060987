# Only the key file said whose each tenant was

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent reading of the manual
- **Test:** `the_bucket_and_its_backups_say_whose_a_tenant_is_once_the_key_file_is_lost` in `crates/freshet/tests/cluster/key_records.rs`

## How it showed

With the key file lost, every tenant's namespaces were in the bucket under an id whose owner nobody knew.

## Cause

Tenants' ids were made so that nothing need be remembered, and the notes of who had what were deleted with that.

## Fix

Nodes note each id with the names of its keys, under `tenants/`. Backups and restores carry the notes, and `freshet keys tenants` lists them. A note grants nothing: the operator gives its id to `--tenant`.

The name is in the object's key, so one listing reads them all. It is cut to 96 bytes.

## Cost

One empty object for each tenant and name, which no purge removes. A node that has tenants lists them once as it starts, in the background. Each backup lists them on both sides, and a following one does so every ten minutes.
