# A restore opened a departed tenant's prefix

- **Status:** fixed
- **Harm:** security
- **Test:** `a_departed_tenants_prefix_stays_closed_after_a_restore_into_a_new_bucket` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An independent tester of access found it, in [the first fix](prefix_opens_at_restart.md). After a restore into a new
bucket, `acme-` read the departed `acme-labs-`.

## Cause

Backups lacked `prefixes/`, and nodes read it only at their start.

## Fix

A backup and a restore copy that folder. Nodes with a key file list it every 10 s, and a restore that has added to it
waits 20 s before it brings any rows.

## Cost

Those listings, and that wait. A node that cannot list the folder meanwhile closes the prefix late.
