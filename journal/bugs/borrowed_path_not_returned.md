# Across namespaces, a path was left out of the rows of those that did not declare it

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `test_a_path_that_one_namespace_declares_is_returned_from_the_others` in `tests/clients/conformance/test_metadata.py`

## How it showed

A row passed a filter on `m.p`, but came without it, though `include_attributes` named it.

## Cause

A namespace reads its rows under its schema as extended by the joint one. The coordinator renumbered their attributes by the namespace's own schema, and dropped those that it lacks.

## Fix

The coordinator extends the schema in the same way.

## Cost

One copy of a schema for each such namespace that has rows in the answer.
