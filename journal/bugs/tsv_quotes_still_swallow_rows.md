# Quotation marks made one row of several, in three more kinds of file

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of clients
- **Test:** `crates/freshet/tests/cluster/import_faithful.rs`: `quotes_swallow_no_rows_whatever_the_line_ends_separator_or_header`

## How it showed

Three rows became one, with status 0, if lines ended in a carriage return alone, if bars separated cells, or if one name
in the header was quoted.

## Cause

The check counted only line feeds, ran only between tabs, and was ended by any quoted name.

## Fix

It knows every line end, runs for every separator but the comma and the semicolon, and is ended only by a header that is
wholly quoted. Some files with bars now need `--quotes`.
