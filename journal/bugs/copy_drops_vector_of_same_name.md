# A key that may not delete replaced a vector by a copy

- **Status:** fixed
- **Harm:** security
- **Found by:** an independent tester of keys
- **Test:** `a_key_that_may_not_delete_changes_no_type_by_a_copy` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An empty namespace declared the vector `x`. A `--no-delete` key copied into it from one whose `x` was a string.

## Cause

[The check](copy_drops_attributes_without_right.md) compared only names.

## Fix

It compares types and dimensions too. A tester then changed `f32` to `i8` (copy_changes_vectors_element), which is now refused as well.
The metric and the type of ids are no attributes, and still come from the source.
