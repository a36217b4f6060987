# An export missed a vector's change of model, and a path's of type

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of imports and exports
- **Test:** `an_export_fails_if_a_vector_gets_another_model_or_a_path_another_type` in `crates/freshet/tests/cluster/import_models.rs`

## How it showed

A vector was dropped and filled by another model during an export, which exited with 0, and had both models' vectors under one name. A path that got
another type gave a file that could not be imported.

## Cause

An export remembered only each attribute's `type`.

## Fix

It remembers each path's type and each vector's model too, and fails if one changes.

## Cost

An export also fails if a vector that had no model gets one, since it cannot tell that from a drop in between.
