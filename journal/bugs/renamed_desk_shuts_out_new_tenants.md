# After a key that only reads is renamed, new tenants within its prefix get a 403

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of keys
- **Test:** `renaming_a_reader_closes_nothing_to_new_tenants` in `crates/server/src/keys/tests/tenants.rs`

## How it showed

A support desk read `firm-`, and was renamed with `--inherits`. Every later tenant within `firm-` was refused.

## Cause

A reader's `inherits` [is no longer a handover](renamed_reader_opens_departed_prefix.md), so its old name counts as a tenant that has left.

## Why it was not fixed at first

The stored claims do not say whether a past holder could write. The fix that caused this was kept, since the hole that it closed was worse.

`90efbc8f` had a node remember whom it had seen only reading, and count a handover when such a reader was renamed. An independent tester then reached a departed tenant's rows in two ways, so it was undone.
A tenant that had kept only a read key across a restart passed for a desk (wound_down_tenant_passes_for_desk). And [a desk's old name could write and leave without closing the prefix](returned_name_leaves_rows_open.md).

## What ended it

[A tenant is now an id](../tenant-ids.md). A new tenant's names are its own, so no other key can close them.
