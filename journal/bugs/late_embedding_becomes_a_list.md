# An embedding that the first row lacked became a plain list

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** a tester who worked as a user
- **Test:** `crates/freshet/tests/cluster/import_faithful.rs`: `mixed_units_a_table_as_one_object_and_a_late_embedding_are_refused`

## How it showed

With no `--metric`, and null in the first row, a column of embeddings became `[]float`, with status 0.

## Cause

Only the first row was looked at.

## Fix

The import stops at each column's first value. Where the format would fix the type with the first write, the files are
read once more beforehand.
