# Across namespaces, a filter for rows that lack a vector got a 400

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** a tester of known issues
- **Test:** `a_vector_of_only_some_namespaces_has_its_own_metric_and_is_null_in_the_others` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

`["embedding", "Eq", null]` was refused if any of the namespaces required that vector.

## Cause

Only a nullable vector could be compared with null.

## Fix

Any vector can. A required one is never null.
