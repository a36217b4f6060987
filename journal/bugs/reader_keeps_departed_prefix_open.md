# A read key kept a departed tenant's prefix open to newcomers

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of tenants and keys
- **Test:** `only_a_customer_who_still_writes_keeps_its_prefix_open_to_an_equal_one`

## How it showed

A support desk's read key listed `acme.`. After acme had left, a new tenant with that prefix read and deleted its namespaces, with no `inherits`.

## Cause

Any present holder made a prefix count as shared on purpose.

## Fix

Once a holder has left, only one that may write does. It costs nothing.

## Attempts to break it

A tester got in beside a reader of a longer prefix (narrow_reader_keeps_prefix_open). A prefix that has only readers is now judged by the one around it.

## Since then

[A tenant is now an id](../tenant-ids.md), and handovers are no longer counted. The first tests went with that mechanism.
