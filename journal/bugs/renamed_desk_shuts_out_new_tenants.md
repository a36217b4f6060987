# After a key that only reads is renamed, new tenants within its prefix get a 403

- **Status:** open
- **Harm:** lost service
- **Workaround:** Give their keys `--allow-overlap`.
- **Found by:** an independent tester of keys
- **Test:** `renaming_a_reader_closes_nothing_to_new_tenants` in `crates/server/src/keys/tests/handovers.rs`
- **Left:** All of it. It takes an entry that was added by hand, since `freshet key` asks for that flag anyway. That command also asks for it for a further reader of the same prefix.

## How it showed

A support desk read `firm-`, and was renamed with `--inherits`. Every later tenant within `firm-` was refused.

## Cause

A reader's `inherits` [is no longer a handover](renamed_reader_opens_departed_prefix.md), so its old name counts as a tenant that has left.

## Why it is not fixed

The stored claims do not say whether a past holder could write. The fix that caused this was kept, since the hole that it closed was worse.

`90efbc8f` had a node remember whom it had seen only reading, and count a handover when such a reader was renamed. An independent tester then reached a departed tenant's rows in two ways, so it was undone.
A tenant that had kept only a read key across a restart passed for a desk (wound_down_tenant_passes_for_desk). And [a desk's old name could write and leave without closing the prefix](returned_name_leaves_rows_open.md).
