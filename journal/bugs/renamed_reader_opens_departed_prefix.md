# A read key with `inherits` opened a departed tenant's prefix

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of keys
- **Test:** `a_reader_that_inherits_opens_no_departed_tenants_prefix_to_others` in `crates/server/src/keys/tests.rs`

## How it showed

A tenant had left, and a support desk that read its prefix was renamed. A newcomer then read and deleted the tenant's rows, with no flag.
In reading_heir_opens_departed_prefix, the reader inherited from the tenant itself.

## Cause

A reader's `inherits` counted as a handover. As the last holder, it then made the prefix count as in use.

## Fix

Only a tenant that may write there takes a prefix over. A reader with `inherits` gets in, and changes nothing for others. `freshet key` follows the same rule.

## Cost

The old name of a renamed reader can be given a key again. A handover that an earlier build has saved under `prefixes/` stays.
