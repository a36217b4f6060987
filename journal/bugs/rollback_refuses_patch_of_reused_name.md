# After a rollback, an attribute with a dropped vector's name could not be patched

- **Status:** fixed
- **Harm:** broken promise
- **Found by:** an independent tester of fixes
- **Test:** `no_attribute_can_have_the_stored_name_of_a_dropped_vector` in `crates/api/tests/wire/text_filters.rs`

## How it showed

The earlier release took it for the vector, and answered 400.

## Cause

The fix of [change_of_model_uses_up_schema](change_of_model_uses_up_schema.md) kept the name, which that release counts on being gone.

## Fix

It is kept behind a `$`, with which no client's name begins.
