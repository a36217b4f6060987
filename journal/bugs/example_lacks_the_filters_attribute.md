# A token's `like` was refused if its example's namespace lacked an attribute of the filter

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_tokens_example_may_be_in_a_namespace_that_lacks_an_attribute_of_its_filter` in `crates/freshet/tests/cluster/tokens.rs`

## How it showed

A query across namespaces got a 400 with `like`, and was answered with a vector in its place.

## Cause

The examples were read from their own namespaces alone, so the filter was bound to only those schemas.

## Fix

After a 400 they are read again, across the query's namespaces too. Taking unknown attributes for null would have been cheaper, but a misspelt negated test would then pass every row.
