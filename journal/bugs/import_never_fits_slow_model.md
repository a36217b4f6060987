# An import never fitted a slow model

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the manual
- **Test:** `an_import_sends_fewer_rows_to_a_model_that_was_late` in `crates/freshet/tests/cluster/import_models.rs`

## How it showed

With a model of 35 texts a second, an import of 800 rows sent the same batch until its patience ended.

## Cause

It halved a batch after a 413, but not after the 503 of a late model.

## Fix

It halves after that too, through the log and in a load, unless an earlier attempt is in doubt. Where a schema embeds it starts at 128 rows, and
doubles after each write that took under 5 s. `freshet embed` halves as well.

## Cost

An import that may embed makes up to seven more writes at its start.
