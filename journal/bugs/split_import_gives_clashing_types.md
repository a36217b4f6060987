# One column got different types in the namespaces of one import

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** a tester who worked as a user
- **Test:** `crates/freshet/tests/cluster/import_faithful.rs`: `a_column_gets_one_type_in_all_the_namespaces_of_an_import`

## How it showed

With `--namespace-column`, a fee became `int` in one namespace and `float` in another, so their sum got a 400. A later CSV
file whose dockets were all digits was refused by a namespace that had them as strings.

## Cause

Each namespace inferred types from its own rows, and CSV was read without the existing ones.

## Fix

The import first reads the types of the namespaces that its rows name, and notes which columns have fractions. That costs
one more request for each namespace, and for CSV two more readings of the files.
