# A reranking by a path or a misspelt name was silently left out

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients and models
- **Test:** `a_reranking_by_what_is_not_returned_is_refused` in `testing/simulation/tests/scenarios/across.rs`

## How it showed

With `"include_attributes": true`, the reply was a 200 in the first order, and no model was called.

## Cause

The node that reranks has no schema. It took `true` to return any name, and a missing value for null.

## Fix

The attribute goes in [the envelope](../envelopes.md), and the binder refuses a query that does not return it.

## Cost

The check is skipped while a node of the earlier release is in the cluster, since that one would refuse every reranking for it.
