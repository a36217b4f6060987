# Handing a prefix over opened other tenants, and some passed unasked

- **Status:** fixed
- **Harm:** security
- **Test:** `a_departed_customers_names_stay_closed_to_all_but_its_heir`

## How it showed

An independent tester of access found it, in [the first fix](prefix_opens_at_restart.md). A renamed tenant needed
`allow_overlap`, and then read a present tenant within its prefix. In departed_prefix_still_passes, a newcomer got a
departed tenant's rows by a second, inner prefix, or if that tenant had allowed overlaps, or had only expired.

## Cause

One flag meant both inheriting and sharing. The test for inheriting passed over those three cases.

## Fix

`inherits` names the tenant whose namespaces are handed over, and opens nothing else. Every prefix of every entry is
noted and tested, and an expired key counts as gone.

## Cost

An older node refuses an entry that has `inherits`.

## Since then

[A tenant is now an id](../tenant-ids.md), and handovers are no longer counted. The first tests went with that mechanism.
