# A Parquet struct passed for its first list

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of imports and exports
- **Test:** `no_struct_of_parquet_passes_for_its_first_list` in `crates/freshet/tests/cluster/import_nested.rs`

## How it showed

Of rows with `{"vector": {"body": [...], "title": [...]}}`, an import stored `body` as the vector, lost `title`, and exited with 0.

## Cause

The quick reader of vectors took the first leaf under the column's name. Structs used to be refused before it was reached.

## Fix

Only a plain list is read that way. A struct takes the ordinary way, and is refused as a vector. `--flatten` with a `--vector-column` for each field
imports it.

## Cost

None.
