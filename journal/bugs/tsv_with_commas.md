# A `.tsv` file with commas was imported as one column

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_file_that_cannot_be_kept_as_it_is_is_refused` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

A sample was saved again with commas, under its old name. The import said that it had no vector, which was not the cause. By the code, with `--first-id` and no `--metric` each line would have become one string.

## Cause

The extension alone chose the separator.

## Fix

If the header has no tab, but has another usual separator, the import stops and names `--delimiter`. It does not guess, since the name of a single column may hold a comma.
