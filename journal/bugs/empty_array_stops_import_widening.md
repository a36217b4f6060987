# An import refused valid lists

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of the manual
- **Test:** `lists_that_come_late_are_kept_whatever_came_before_them`, `an_import_gives_what_the_same_rows_give_as_writes` in `crates/freshet/tests/cluster/import_properties.rs`

## How it showed

A column with `[100]`, `[]` and much later `[99.5]` stopped an import half way. So did a list of lists in JSON (*json_import_refuses_nested_lists*).

## Cause

The tool inferred a type for a column with an empty list, and declared it, which keeps it from widening. For nested lists, from which a node infers
nothing, it declared none.

## Fix

It leaves empty lists to the node, which keeps them as `[]unknown`, and declares nested lists `json`.
The declaration had been there since the row that shows a type may be replaced within its batch. Such a batch now ends before that happens.

## Cost

At most one more write for each column.
