# A tenant's old name can reach its heir's rows, if the inheriting entry is deleted before the handover

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of the fixes to keys
- **Test:** `the_old_name_does_not_reach_an_heir_that_changed_its_key_before_the_handover` in `crates/server/src/keys/tests/tenants.rs`, and `a_reused_name_and_prefix_reach_no_rows_and_a_handover_reaches_them_all`

## How it showed

An heir's first key had `--inherits`, and its second did not. The heir wrote, and left. The revoked entries were deleted. The old tenant's name then got a key with no flag, and read and deleted the heir's rows.

## Cause

A handover was counted only if the old tenant has left while an entry that inherits from it is new or in force.

## Fix

A revoked entry now says whom its tenant inherits from, too. The first test was seen to fail without that.

The tester's first way came with [a fix that counted no revoked entry](lone_revoked_reader_opens_prefix.md#what-failed), which was undone. What is left needs a new stored format: neither the file nor the claims then say who meant to inherit, and the two look like tenants that shared the prefix.

## Cost

None.

## What ended it

[A tenant is now an id](../tenant-ids.md). An heir's keys all have that id, and a name that comes back gets a new one, so there is no handover to count. The name gets a 404 for its heir's namespaces, where it was meant to get a 403.
