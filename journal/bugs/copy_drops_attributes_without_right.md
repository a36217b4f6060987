# A key that may not delete dropped attributes by a copy

- **Status:** fixed
- **Harm:** security
- **Test:** `a_key_that_may_not_delete_drops_no_attribute_by_a_copy` in `crates/freshet/tests/cluster/key_lifecycle.rs`

## How it showed

An independent tester of access copied into a namespace that had a schema and no rows, with a `--no-delete` key. Its
declared attributes were gone.

## Cause

A copy replaces the schema, and only batches were checked for that right.

## Fix

The swap refuses such a key with a 403 if the destination has an attribute or a vector that the copy lacks.
