# A tenant's old name can reach its heir's rows, if the inheriting entry is deleted before the handover

- **Status:** partly fixed
- **Harm:** security
- **Workaround:** Delete no entry that has `inherits` until the nodes have loaded the file that revokes the old tenant's keys.
- **Found by:** an independent tester of the fixes to keys
- **Test:** `an_heirs_revoked_entry_still_says_whom_it_inherits_from` and `the_old_name_does_not_reach_an_heir_whose_first_key_no_node_saw_in_force` in `crates/server/src/keys/tests/handovers.rs`
- **Left:** The old name still gets in if the heir's inheriting entry was deleted before a node saw the old tenant leave. `the_old_name_does_not_reach_an_heir_that_changed_its_key_before_the_handover` is expected to fail.

## How it showed

An heir's first key had `--inherits`, and its second did not. The heir wrote, and left. The revoked entries were deleted. The old tenant's name then got a key with no flag, and read and deleted the heir's rows.

## Cause

A handover was counted only if the old tenant has left while an entry that inherits from it is new or in force.

## Fix

A revoked entry now says whom its tenant inherits from, too. The first test was seen to fail without that.

The tester's first way came with [a fix that counted no revoked entry](lone_revoked_reader_opens_prefix.md#what-failed), which was undone. What is left needs a new stored format: neither the file nor the claims then say who meant to inherit, and the two look like tenants that shared the prefix.

## Cost

None.
