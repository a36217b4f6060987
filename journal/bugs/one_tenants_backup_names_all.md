# A backup of one tenant had the names of all the others

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of the fixes to loads, purges and keys
- **Test:** `a_backup_of_one_tenant_names_no_other` in `crates/freshet/tests/cluster/key_records.rs`

## How it showed

After `backup --prefix` of one tenant, `keys tenants` listed every customer from that backup, and from the cluster that it was restored into. Another tester saw a restore bring back the deleted note of a prefix that it had nothing to do with (restore_brings_back_a_deleted_prefix_note).

## Cause

Both commands copied all the notes of owners, whatever they had selected. For prefixes that was so in every release. [The notes of tenants](key_file_is_the_only_record.md) took the same path.

## Fix

They copy the notes that speak of the names which they copy. A following backup, which takes everything, copies all.

## Cost

A backup says nothing of a tenant that has no namespace.
