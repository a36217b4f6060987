# A misspelt `--drop-column` failed an import of NDJSON only after the column was in

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_column_to_drop_is_looked_for_before_any_row_of_ndjson_is_sent` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

`--drop-column sn` stored `ssn` from every batch but the last, and then failed. And a column that an export declared, but that no row had, could not be dropped. Both cases now pass.

## Cause

NDJSON has no header, so the name was looked for while the rows were sent.

## Fix

It is looked for first, in rows and in schema lines: in a file until it is found, and in the first 16 MiB of a pipe.

## Cost

A file is read twice as far as that row. A pipe that first has the column later is refused, and must be saved to a file.

## Attempts to break it

On a release build of `0adb3183`, a column that only the second row had was dropped from a file, from `-` and from `/dev/stdin`. A name in another case and an unknown name failed in all three before any row was written.
The limit on a long pipe was only read.
