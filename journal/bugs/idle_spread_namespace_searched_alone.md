# The first query to an idle spread namespace was searched by one node alone

- **Status:** fixed
- **Harm:** lost service
- **Found by:** a staged test with sponsors, once other changes had shifted its timing
- **Test:** `a_namespace_that_was_idle_is_found_on_its_holders_by_the_first_query` in `testing/simulation/tests/scenarios/parts.rs`

## How it showed

The query was answered, but nobody owned the namespace, so the nodes that had its segments cached were not asked. The test did not make sure that no sweep had opened the namespace again. It does now, and failed without the fix.

## Cause

A node answers a single query from the head that it has released, without a claim, however large the namespace is.

## Fix

It claims a namespace that would be spread. That costs such a query the round trips of a claim.
