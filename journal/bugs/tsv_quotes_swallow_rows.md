# Quotation marks in a TSV file swallowed rows

- **Status:** fixed
- **Harm:** lost data
- **Test:** `what_would_be_misread_is_refused_with_its_cause` in `crates/freshet/tests/cluster/import_ordinary.rs`

## How it showed

An independent tester who tried other systems' bugs imported five rows, of which one opened a quotation and a later one closed it. Three rows were stored.

## Cause

CSV's quoting was applied to TSV, many of whose writers never quote.

## Fix

The import stops at a quoted cell that could be several rows, or that needs no marks, unless the header is quoted too. `--quotes` says which is meant. To stop at every mark would refuse what pandas writes.

The test was written with the fix, and was not seen to fail without it.
