# An import embeds a row whose vector was null

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `an_exported_null_vector_is_not_embedded_but_a_dropped_one_is` in `crates/freshet/tests/cluster/import_load.rs`

## How it showed

A row's embedded vector was patched to null. After an export and an import, the row had a vector. So had the rows that `freshet embed` had yet to reach.

## Cause

The import declared `embed` first, and `Supplied::fill` takes an upsert's null vector for an absent one.

## Fix

The import takes `embed` out of an export's schema lines, and declares it by the last line, which repeats the schema. A vector that `--drop-column` leaves out keeps its `embed`, so that is still the way to embed an export anew.

To let an upsert's null mean "no vector" would have been shorter. But clients that write by columns send null for every row that is to be embedded.

That fix [let two models mix](import_mixes_two_models.md), and has been replaced.

## Cost

A cluster that lacks the model now says so after the rows, and not before them. A namespace that embeds already, or an `embed` in `--schema`, still fills those rows, as it would for any upsert.
