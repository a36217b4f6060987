# `freshet import` cut times to milliseconds and made NaN null, and reported success

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_file_that_cannot_be_kept_as_it_is_is_refused` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

A Parquet time of `10:20:30.456789` was stored as `10:20:30.456`, and a NaN as null. The tool exited with 0. So it did for a time in CSV or NDJSON whose column is a `datetime`.

## Cause

A `datetime` has milliseconds, and no attribute can hold NaN. Both changes were documented, and so were not counted as losses.

## Fix

The import stops at either, in any format, and names the row and the column. The library cuts `INT96` times before they can be seen, so a column of those is refused whole. `--lossy` allows both changes.

## Cost

Many files that pandas or Spark wrote need `--lossy`. The elements of a vector are still rounded to its declared precision.

## Attempts to break it

Someone else exported a namespace, imported the file without `--lossy`, and exported that. The two files were the same. The rows had times from the years 1 to 9999, alone and in arrays, a string that looks like a fine time,
an empty array, and long integers and floats. The refusals were only read.
