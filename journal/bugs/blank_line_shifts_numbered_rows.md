# A null in a CSV file of one column shifted the ids of all later rows

- **Status:** fixed
- **Harm:** wrong answer
- **Found by:** an independent tester of the engine and of imports
- **Test:** `a_blank_line_in_a_lone_column_shifts_no_numbers` in `crates/freshet/tests/cluster/import_faithful.rs`

## How it showed

Under `--first-id 1`, the third row got the id 2, with status 0.

## Cause

DuckDB writes such a row as a blank line, and the library passes over those.

## Fix

A blank line before a row stops the import, if the only column is not that of the ids. It was not taken for a row, since some programs put one after every line. It costs such a file one more pass.
