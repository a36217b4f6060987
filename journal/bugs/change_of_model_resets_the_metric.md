# An import took the metric for a matter of plain vectors alone

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of imports and exports
- **Test:** `vectors_that_are_made_anew_keep_the_metric_unless_another_is_given`, `a_metric_for_a_multi_vector_or_a_text_leaves_other_lists_alone` in `crates/freshet/tests/cluster/import_models.rs`

## How it showed

The manual's change of model by `import --replace` turned a Euclidean namespace into one of the cosine, and refused `--metric` (also
*embedding_import_takes_no_metric*). Beside a multi-vector or an `embed`, `--metric` made an unrelated list of amounts a vector, and rounded it
(*metric_makes_a_list_the_vector*).

## Cause

An export has its metric only in its vectors' declarations, which `--drop-column` took out whole. And the tool had its own test for a vector, which
knew neither multi-vectors nor embeddings.

## Fix

The metric of a dropped vector goes with the rows, unless the flag, the namespace or another vector has one. The tool asks the node's parser whether a
declaration uses a metric. If one does, the flag says nothing of any list.

## Cost

Beside a multi-vector or an `embed`, a list that is to be a vector needs `--vector-column`. One of 32 floats or more is refused without it.
