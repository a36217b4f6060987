# A multi-vector lost its metric, or fixed it too early

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of queries
- **Test:** `every_kind_of_vector_has_the_one_metric_whenever_that_was_given` in `crates/api/tests/wire/models.rs`

## How it showed

A Euclidean namespace ranked by the cosine once its only multi-vector had been dropped and declared again, or if that came after a first upsert that
gave the metric. A multi-vector that was declared before any row had the first upsert's metric refused (*multi_vector_settles_metric_early*). So had
an `embed`.

## Cause

The metric had three homes: the first vector, each multi-vector, and `given_metric`, which settling cleared. Each user looked at some of them.

## Fix

`Schema::metric` answers for every kind of vector, and `give_metric` is the one place that takes a metric in. A dropped multi-vector keeps its copy,
as a dropped vector does. A namespace that has had no vector remembers the last metric given, for its first. [The design](../one-schema.md) has the
options.

## Cost

One optional field in a schema, `is_metric_assumed`, which older builds carry and ignore. A namespace with no vectors stores its schema once more, at
the first write that names a metric.
