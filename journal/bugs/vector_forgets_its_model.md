# A vector can be filled by two models

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_vector_takes_no_other_model_after_its_embedding_has_ended` and `a_schema_that_is_shown_and_declared_elsewhere_keeps_a_vectors_model` in `crates/api/tests/wire/models.rs`

## How it showed

After `"embed": null`, `freshet embed` with another model into the same vector succeeded. The old rows kept the old model's vectors, so their distances meant nothing.

## Cause

Turning an embedding off removes the only record of its model.

## Fix

The vector keeps that name as its `earlier_model`, also when its text is dropped, and refuses any other. Copies and backups have it with the schema.
At first an export did not, so after its import another model could fill the vector. Now the vector's declaration shows it as `model`, and a write may declare that. An import adds it if the text is dropped, or `--schema` ends the embedding.

## Cost

An export of such a vector cannot be imported into an earlier release until `model` is taken out of its schema lines.
