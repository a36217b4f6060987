# A read key with `inherits` opened a departed tenant's prefix

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of keys
- **Test:** `only_a_customer_who_still_writes_keeps_its_prefix_open_to_an_equal_one`

## How it showed

A tenant had left, and a support desk that read its prefix was renamed. A newcomer then read and deleted the tenant's rows, with no flag.
In reading_heir_opens_departed_prefix, the reader inherited from the tenant itself.

## Cause

A reader's `inherits` counted as a handover. As the last holder, it then made the prefix count as in use.

## Fix

Only a tenant that may write there takes a prefix over. A reader with `inherits` gets in, and changes nothing for others. `freshet key` follows the same rule.

## Cost

The old name of a renamed reader can be given a key again. A handover that an earlier build has saved under `prefixes/` stays.
And [a renamed reader can keep new tenants out](renamed_desk_shuts_out_new_tenants.md).

## Attempts to break it

An independent tester found two more places that counted a reader's handover: for a longer prefix (wide_reader_takes_over_inner_prefix), and for
its revoked entry (unseen_reader_opens_departed_prefix). Both were mended, the second [at another attempt](lone_revoked_reader_opens_prefix.md).

## Since then

[A tenant is now an id](../tenant-ids.md), and handovers are no longer counted. The first tests went with that mechanism.
