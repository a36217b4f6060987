# An import stored `1.10` as `1.1` from a second CSV file

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_second_csv_file_must_declare_its_respelt_numbers_too` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

An independent tester of the operator's tools imported the sections `1.1` and `1.9` from one file, and `1.10` from the next. The second import succeeded, and section 1.10 had become section 1.1.
In one file the same rows were refused. It is what was left of [import_says_success](import_says_success.md).

## Cause

The first import guessed `float`. The second took the namespace's type for the user's word.

## Fix

Only a type in `--schema` lets such a number into a numeric column. The tester's script now gets the refusal, three times of three.

## Cost

To import `12.50` into a `float` attribute that exists, one must now give `--schema '{"fee": "float"}'`. The message says so.

## Attempts to break it

An independent tester found that `1.10` with a space beside it, and the text `null`, still entered a guessed `float` column changed. A column that has any text is now refused there too, unless `--schema` gives its type. The test has those cells, and failed without that.

A third tester tried 23 more files, and none changed a value silently. `null`, ` 2`, `-0` and integers beyond 64 bits now need `--schema` in an existing numeric column.
