# A vector can be filled by two models

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_vector_takes_no_other_model_after_its_embedding_has_ended` in `crates/api/tests/wire/models.rs`

## How it showed

After `"embed": null`, `freshet embed` with another model into the same vector succeeded. The old rows kept the old model's vectors, so their distances meant nothing.

## Cause

Turning an embedding off removes the only record of its model.

## Fix

The vector keeps that name as its `earlier_model`, also when its text is dropped, and refuses any other. Copies and backups have it with the schema.
An export does not, so its vectors count as the client's own.
