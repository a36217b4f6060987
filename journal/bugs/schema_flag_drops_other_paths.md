# `--schema` dropped an export's other paths and embeddings

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of imports and exports
- **Test:** `a_given_path_leaves_an_exports_others` in `crates/freshet/tests/cluster/import_nested.rs`; `an_overlay_keeps_what_it_does_not_speak_of` in `crates/tools/src/declarations.rs`

## How it showed

To add one path lost the file's others, to add an `embed` turned its others off, and a `recall_target` lost the metric.

## Cause

Each option replaced the file's whole.

## Fix

Options are merged as a write merges them with a namespace's.

## Cost

To replace an embedding, drop its vector.
