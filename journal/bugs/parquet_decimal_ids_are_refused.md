# Ordinary Parquet files were refused

- **Status:** fixed
- **Harm:** lost service
- **Found by:** a tester who worked as a user, and a tester of earlier reports
- **Test:** `crates/freshet/tests/cluster/import_faithful.rs`: `whole_numbers_in_parquet_take_the_types_that_hold_them_exactly`, `empty_pages_and_two_level_lists_are_read`

## How it showed

`DECIMAL(38,0)` could be no id or `int`. A list in the older layout was "an array of arrays" (`two_level_list_is_refused`).
A first page with no values ended its column (`empty_page_stops_import`).

## Cause

The import ignored a decimal's scale and the declared type. The library wraps such a list in another, and takes an empty
page for the last.

## Fix

A decimal of scale 0 is an `int`, and a whole number takes a declared type that holds it exactly. The extra list is taken
off, and empty pages are hidden from the library.
