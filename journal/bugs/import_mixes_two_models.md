# An import put one model's vectors under another, and left others' writes unembedded

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of clients and models
- **Test:** `no_import_puts_one_models_vectors_under_another`, `what_others_write_during_an_import_is_embedded`, `a_null_vector_stays_null_by_every_way_into_a_new_namespace` in `crates/freshet/tests/cluster/import_models.rs`

## How it showed

An old export was imported into a namespace that had changed its model. Every row got the old model's vector, and only the last line was refused. A
text that another client patched during an import kept its old vector (*import_leaves_writers_unembedded*). With `--namespace-column`, null vectors
were embedded (*split_import_embeds_null_vectors*).

## Cause

The fix of [import_embeds_null_vector](import_embeds_null_vector.md) kept `embed` from the node until after the rows, since an upsert could not ask
for no vector.

## Fix

It can now, by `["Embed", null]`. An import declares `embed` with its first batch, so the node's own rule refuses another model before any row.

## Cost

An export with a null vector beside a text needs nodes of this release. Older ones give a 400 at that row.
