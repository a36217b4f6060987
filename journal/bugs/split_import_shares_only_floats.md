# `--namespace-column` gave one column different types

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the manual
- **Test:** `a_column_gets_one_type_in_all_namespaces_or_nothing_is_written` in `crates/freshet/tests/cluster/import_nested.rs`

## How it showed

A column was `json` in one namespace and `string` in another, so no query across both could return it.

## Cause

The tool's own inference knew only of fractions.

## Fix

It keeps one value of each shape in each column, and has the node's code bind those. If no type fits them, it stops before it writes.

## Cost

A file whose ids are numbers for some namespaces and strings for others is refused, unless those exist already.
