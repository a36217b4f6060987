# A reader's revoked entry opened a departed tenant's prefix

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of clients
- **Test:** `only_a_customer_who_still_writes_keeps_its_prefix_open_to_an_equal_one`

## How it showed

A tenant had left. An auditor's read key inherited from it, and was revoked before the file reached the node. A later file had the auditor's second key.
A newcomer then read and deleted the tenant's rows, with no flag.

## Cause

A revoked entry does not say whether it could write. It counted as a handover unless [a read key in the same file](renamed_reader_opens_departed_prefix.md) spoke against that.

## Fix

Holders that only read keep a prefix open only if no holder has ever left it. So a wrong handover opens nothing. The test was seen to fail without that.

## Cost

After a handover, a prefix whose heir has only read keys takes `--inherits` for a further tenant.

## What failed

At first no revoked entry counted as a handover. That let [the old name reach an heir's rows](heirs_second_key_is_no_handover.md), and was undone.

## Since then

[A tenant is now an id](../tenant-ids.md), and handovers are no longer counted. The first tests went with that mechanism.
