# A prefix's earlier tenant, or its heir, got a later tenant's rows

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of the operator's tools
- **Test:** `a_handover_stands_without_the_entry_that_made_it` and `a_name_stands_for_its_tenant_only_while_one_of_its_keys_is_in_force`

## How it showed

`second` inherited a prefix from `first`, wrote, and was revoked. A new key named `first` then read those rows, and so did
one that inherited from `first`.

## Cause

Any one past holder opened a prefix. [The claims](revoked_prefix_is_given_away.md) did not say who had it last.

## Fix

A claim counts the prefix's handovers. Only those with the most can come back, or be inherited from. `freshet key` passes over
entries that a later one has inherited from.

A tester of this fix found that a handover to a shorter prefix, or by `--allow-overlap`, was not counted
(wider_heir_leaves_prefix_open). Both are now, but not the overlap of a key that only reads: a third tester found that an auditor's
key then shut a tenant out (overlap_key_evicts_lapsed_tenant).

## Cost

One empty object for each handover.

## Since then

[A tenant is now an id](../tenant-ids.md), and handovers are no longer counted. The first tests went with that mechanism.
