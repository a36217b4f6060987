# Across namespaces, an unrelated vector made either `distance_metric` a 400

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of clients
- **Test:** `a_vector_of_only_some_namespaces_has_its_own_metric_and_is_null_in_the_others` in `crates/freshet/tests/cluster/value_edges.rs`

## How it showed

One namespace had only a cosine vector, and another a euclidean one. A search of the second was refused under both metrics.

## Cause

The metric was compared with that of the schema's first vector.

## Fix

It is compared with that of the vector which is searched.
