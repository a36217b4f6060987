# `freshet import` dropped rows and columns of a CSV file, and reported success

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_file_that_cannot_be_kept_as_it_is_is_refused` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

After a quote that was never closed, all later rows became one cell. Of two columns with one name, the first was dropped. A Parquet time after the year 9999 became `9999-12-31`. Each is now refused, and the case passes.

## Cause

The CSV library accepts any quoting, records are maps, and `format_datetime` saturates.

## Fix

A pass over the bytes refuses a quote that is never closed, or that text follows, as when two stray quotes pair up. Repeated names are refused in CSV, Parquet and NDJSON, and between a `.npy` file and its attributes.
So is a Parquet time out of range, an infinity, and a decimal that a float would round.

## Cost

A CSV file is read three times, not twice. Parquet infinities used to become null.

## Attempts to break it

Its script passes on a release build. Parquet times as ids and as strings found [import_merges_times](import_merges_times.md).

NaN as null, and a `datetime` cut to milliseconds, were at first kept as documented. They are [import_changes_values](import_changes_values.md).
