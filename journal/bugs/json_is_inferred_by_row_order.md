# `json` was inferred by the order of rows

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of clients
- **Test:** `an_object_in_any_row_makes_a_new_attribute_json` in `crates/api/tests/wire/schemas.rs`

## How it showed

A write with a string in one row and an object in the next got a 400. In the other order it was stored as `json`.

## Cause

A new attribute took the type of its first value, and the later ones were read only for fractions.

## Fix

An object in any row of that write makes it `json`.

## Cost

The write that brings an attribute looks at all its values once more.
