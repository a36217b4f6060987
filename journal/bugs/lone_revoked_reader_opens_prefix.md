# A reader's revoked entry opened a departed tenant's prefix

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of clients
- **Test:** `a_readers_revoked_entry_is_no_handover_though_its_next_key_comes_later` and `an_heir_that_no_node_saw_in_force_can_come_back_or_pass_the_prefix_on` in `crates/server/src/keys/tests.rs`

## How it showed

A tenant had left. An auditor's read key inherited from it, and was revoked before the file reached the node. A later file had the auditor's second key.
A newcomer then read and deleted the tenant's rows, with no flag.

## Cause

A revoked entry does not say whether it could write. It counted as a handover unless [a read key in the same file](renamed_reader_opens_departed_prefix.md) spoke against that.

## Fix

No revoked or expired entry counts as a handover. The guess from its tenant's other keys is gone.

## Cost

If no node has seen an heir's key in force, the old tenant's name can be given the prefix again. That heir has written nothing. A handover that an earlier build has saved stays.
