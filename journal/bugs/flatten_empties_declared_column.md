# `--flatten` emptied a declared column

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the manual
- **Test:** `a_declared_column_is_not_flattened_and_keeps_its_digits` in `crates/freshet/tests/cluster/import_nested.rs`

## How it showed

A column that was declared a sparse vector was null in every row, and each of its keys had become an attribute (also
*flatten_empties_a_sparse_vector*).

## Cause

The readers of JSON and Parquet opened every object, and were told of no declaration.

## Fix

They leave whole what `--schema`, a schema line or the namespace declares. A Parquet struct that is declared sparse loses its null fields, which stand
for the keys that its row lacks.

## Cost

`--namespace-column` learns its namespaces from the rows. If it has flattened what they declare, it reads its files again, or stops if they are a pipe.
