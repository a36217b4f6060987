# A fused row could have one name twice, for an attribute and for a computed value

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_fusion_cannot_give_one_name_to_an_attribute_and_to_a_computed_value` in `crates/api/tests/wire/queries.rs`

## How it showed

On a real node, one query of a fusion returned the attribute `x` and another computed `x`. The client read `true` where the row held 1.

## Cause

A computed name was checked only against what its own query returns.

## Fix

In a fusion it is checked against all the queries, and the case gets a 400. The test fails without that.

## Cost

None.

## Attempts to break it

Someone else ran fusions on a real node. Highlights beside all attributes, one computed name in two queries, and a computed name that no query returns as an attribute were all taken. Only a true clash was refused.
