# `freshet import` gave ordinary files wrong types, and reported success

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `what_would_be_misread_is_refused_with_its_cause` in `crates/freshet/tests/cluster/import_ordinary.rs`

## How it showed

A column named `embedding` became text or `[]float`, though `--metric` was given. `True` became a string. One `n/a`, or a space after each comma, made numbers into strings.

## Cause

Text was the fallback for whatever the first pass did not understand, and only Parquet looked for its vector.

## Fix

What is plainly meant is read so, and the rest stops the import with its line, its value and the remedy. See [the decision](../reading-files.md).

## Cost

A column of codes that are mostly digits must be declared as `string`. The first pass now parses lists: 5,000 CSV rows of 768 dimensions took 0.74 s of CPU with the vector unnamed, against 0.31 s before with `--vector-column`.

## Attempts to break it

An independent tester imported about 65 more small files: codes with zeros, decimal commas, footers, ragged rows, stray quotes, cut and joined gzip files, UTF-16 and broken JSON.
All were read as documented or refused, but for [import_takes_guid_for_array](import_takes_guid_for_array.md) and [import_hides_repeated_ids](import_hides_repeated_ids.md).
