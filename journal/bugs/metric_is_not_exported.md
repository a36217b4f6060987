# An export lost the metric of a namespace that had no vector yet

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the fixes to imports and folders
- **Test:** `an_export_keeps_a_metric_that_no_vector_has_yet` in `crates/freshet/tests/cluster/embedding.rs`

## How it showed

`freshet embed` gave the original `euclidean_squared`, and its imported twin the cosine.

## Cause

[Such a namespace keeps the metric that it was given](../one-schema.md), but its metadata did not show it.

## Fix

The metadata shows it, and so `export --to` has it.

## Cost

The imported namespace is bound to that metric, where the original would still take another.
