# A read key kept a departed tenant's prefix open to newcomers

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of tenants and keys
- **Test:** `a_reader_keeps_no_departed_tenants_prefix_open` in `crates/server/src/keys/tests/handovers.rs`

## How it showed

A support desk's read key listed `acme.`. After acme had left, a new tenant with that prefix read and deleted its namespaces, with no `inherits`.

## Cause

Any present holder made a prefix count as shared on purpose.

## Fix

Once a holder has left, only one that may write does. It costs nothing.

## Attempts to break it

A tester got in beside a reader of a longer prefix (narrow_reader_keeps_prefix_open). A prefix that has only readers is now judged by the one around it.
