# One query with a token took a node past its memory

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** an independent tester of access
- **Test:** `a_tokens_filter_is_bound_once_and_apart_from_the_query` in `crates/freshet/tests/cluster/tokens.rs`

## How it showed

A query of 4.7 MB with 150,000 `$select`s took a node of 1 GiB to 2,157 MiB. Also, as small_refusals: a token's own subqueries counted once for each query, so 11 queries were refused, and a token could use neither `unknown_attributes` nor, on one namespace, `$namespace`.

## Cause

The filter was copied into the JSON of every subquery, before any parser had applied its limits. From then on it could not be told from the holder's own.

## Fix

It travels once, [in an envelope](../envelopes.md), and the binder joins it after the limit of 32 has been checked. The same query now gets its 400 in 0.1 to 0.3 s, with a peak of 80 MiB.

At first it got a 429 for good: the first node kept the charge for a parsed body while the owner, which was the same node, asked for its own.

## Cost

While a cluster is being upgraded, a token's query with a `$select` of its own gets a 503 from an older node.
