# `freshet import` lost or changed values in five more ways, and reported success

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_file_that_cannot_be_kept_as_it_is_is_refused` in `crates/freshet/tests/cluster/import_refusals.rs`, `the_last_row_of_a_uuid_wins_however_it_is_spelled` in `crates/freshet/tests/cluster/import_refusals.rs`, `two_spellings_are_one_id_only_if_ids_are_uuids` in `crates/tools/src/import/batch.rs`

## How it showed

`"drop": true` in `--schema` left most rows without the attribute. CSV from a pipe imported nothing. A UUID in two spellings kept its earlier row. One fraction in a column rounded `9007199254740993`,
and `1.10` became `1.1`. `--drop-column SSN` stored the column `ssn`. All five cases now pass.

Three more were found on the way: `--attributes` from a pipe imported nothing, NDJSON rounded long integers as CSV did, and an empty array of an attribute without a type became null.

## Cause

Every batch repeats the schema, some files are read twice, batches compared ids as text, and nothing checked what a type would do to a value, or that a name existed.

## Fix

UUIDs are compared as UUIDs. All the rest is refused, with the row and the column where there is one: docs/tools.md has the list. `Types` follows what the node will take each column for, in every format,
and a batch that gives a column its type goes alone.

## Cost

Some files now need `--schema`, such as CSV with prices like `12.50`.

## Attempts to break it

Its script passes on a release build. Eight more files of odd numbers, repeated ids and empty arrays found [import_nulls_empty_array](import_nulls_empty_array.md). A misspelt name in NDJSON is
[import_keeps_dropped_column](import_keeps_dropped_column.md). A number with a point or an exponent still becomes the nearest float, so `1e-400` is 0, as in any write.
