# A departed customer's note came back after it was deleted

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the fixes to loads, purges and keys
- **Test:** `the_note_of_a_revoked_customer_who_has_left_nothing_stays_deleted` in `crates/freshet/tests/cluster/key_records.rs`

## How it showed

The operator erased a customer, deleted the note of its prefix and restarted the nodes, as the manual says. The next customer of that prefix got a 403.

## Cause

[Nodes note prefixes again](prefix_opens_at_restart.md), and did so for the revoked entry, which was still in the file. No release had this.

## Fix

A departed customer is noted only if a namespace is left under its prefix.

## Cost

Each node makes one listing for each such prefix.
