# Some namespaces could not be exported, and some exports could not be imported

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `an_export_asks_for_fewer_rows_when_a_page_is_too_large` in `crates/freshet/tests/cluster/large_rows.rs`, `a_line_may_be_longer_than_any_one_value` in `crates/tools/src/source/ndjson.rs`, `a_schema_may_be_at_both_its_limits` in `crates/api/tests/wire/schemas.rs`

## How it showed

An export of long rows after short ones, or of 100 rows of 2.4 MB, ended with a 413. An import refused a row of 140 MB, and a schema of 1,024 attributes and two vectors. All four cases now pass.

## Cause

A page was sized by the last one, and a 413 was final. The longest line was below the longest write, and the parser of schemas had room for one vector.

## Fix

A 413 halves the page, which otherwise at most doubles. A line may have 1 GiB, and a schema eight vectors.

## Cost

Up to seven more pages for a namespace of short rows. A single row must still fit the memory that the exporting node allows one key.

## Attempts to break it

Its script passes on a release build. Fifteen namespaces were exported, imported and exported again, with and without `--base64`, and gave equal files. They had the extremes of every type, odd names and ids, narrow and nullable vectors,
the options of text, no rows, long strings that were made filterable later, and a row that patches had grown to 56 MB.
