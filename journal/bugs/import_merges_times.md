# `freshet import` made one row of those whose ids were Parquet times in one millisecond, and reported success

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_parquet_time_keeps_every_digit_as_an_id_or_a_string` and `a_file_that_cannot_be_kept_as_it_is_is_refused` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

With `--id-column at`, two rows a microsecond apart gave `imported 2 rows`, and one row. A time that was declared `string` lost its last digits too. Both cases now pass.

## Cause

The reader cut every time to milliseconds, though only a `datetime` needs that.

## Fix

It sends every digit, and the node cuts what it stores as a `datetime`. The library itself cuts `INT96` times, so those are refused as ids and as strings.

## Cost

Such a row has another id than an earlier import gave it.

## Attempts to break it

On a release build of `0adb3183`, Parquet times in microseconds and nanoseconds on both sides of 1970 stayed distinct as ids, and were cut towards the past as a `datetime`. The refusal of INT96 was only read.
