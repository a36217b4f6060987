# A quoted empty string in CSV became null

- **Status:** fixed
- **Harm:** lost data
- **Found by:** a tester of earlier reports
- **Test:** `crates/freshet/tests/cluster/import_faithful.rs`: `quotes_tell_a_text_from_null_unless_every_cell_has_them`

## How it showed

Databases write an empty string as `""`, and null as nothing. Both became null, and so did `"NULL"` under `--null NULL`.

## Cause

A cell was seen only after its quotes were gone.

## Fix

The reader keeps each row's bytes, and sees which cells are quoted. In a column of text such a cell is text. It stays null
if the column's name and every cell are quoted, or if it is the empty cell of a lone column, since writers quote null
there too.
