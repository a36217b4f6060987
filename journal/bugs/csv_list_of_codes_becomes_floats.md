# DuckDB's list of strings `[1.10, 3.20]` was imported as floats

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** a lead of an independent tester of upgrades
- **Test:** `a_list_of_codes_without_quotes_is_not_taken_for_floats` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

The CSV cell became `[1.1, 3.2]`, with status 0.

## Cause

Only lists in braces were checked for codes, since other writers quote their strings.

## Fix

A list in brackets with a needless last zero stops the import too, unless its column is declared or is a vector.

A tester of the fix found embeddings of six decimals refused (csv_embedding_is_refused). So only a last zero in the second
decimal counts, and `[1.100]` is still taken for a float.
