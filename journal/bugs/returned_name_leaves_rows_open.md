# A tenant that comes back to a prefix which it had handed over gets a 403 once its heir leaves

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of the fixes to keys
- **Test:** `an_old_name_that_came_back_beside_its_heir_keeps_the_prefix_when_that_leaves` in `crates/server/src/keys/tests/tenants.rs`

## How it showed

The heir came to only read. The old name was let in again, wrote, and left. A newcomer with no flag then read and deleted its rows. If instead the heir left, the old name got a 403 for its own rows.

## Cause

A name that is let in again keeps its old count of handovers. So its leaving closed nothing, and its presence keeps nothing open.

## Fix

[Readers no longer keep a prefix open once any holder has left](lone_revoked_reader_opens_prefix.md). The test was seen to fail without that. The count itself was left alone, since three changes to it in a row had each opened a hole.

## Cost

That of the other fix. An independent tester also found that the 403 now comes as soon as the heir only reads (returned_name_shut_out_by_reading_heir). The fix stays, since the hole was worse.

## What ended it

[A tenant is now an id](../tenant-ids.md). A key that was given the id keeps it, whoever else comes or leaves.
