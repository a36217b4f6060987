# Across namespaces, an undeclared path read as null, and so passed a token's filter

- **Status:** fixed
- **Harm:** security
- **Test:** `test_an_undeclared_path_is_not_null_whatever_another_namespace_has` in `tests/clients/conformance/test_metadata.py`

## How it showed

One namespace had a flat attribute `m.sealed`, and another the row `{"m": {"sealed": true}}`. A query of both with `["m.sealed", "NotEq", true]` returned that row, also when the filter was a token's. Alone, the second namespace gave a 400.

## Cause

The joint schema took every attribute that a namespace lacks for null there, even if its name leads into a `json` value.
And if `m` was a string in the first namespace, the joint `m` was one too, so `"unknown_attributes": "null"` took `m.sealed` for unknown.

## Fix

Such a name is a clash, unless it is a path of that same `json` attribute. A joint attribute is `json` if it is in any namespace.

## Cost

A query that names the attribute gets a 400. Other queries of those namespaces are answered, also with `"include_attributes": true`.
