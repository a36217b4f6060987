# A 409 told a token the number of rows

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of access
- **Test:** `a_keyword_query_gets_a_409_rather_than_analyse_a_large_namespace` in `crates/freshet/tests/cluster/text_index.rs`

## How it showed

A token that saw one row was told that a text index "lacks 123456 rows".

## Cause

The error had the count.

## Fix

It has none. The metadata shows the progress.

## Cost

None.
