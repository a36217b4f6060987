# An export succeeded, and could not be imported, if an attribute got a new type meanwhile

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `an_export_fails_if_an_attribute_gets_a_new_type_and_its_file_is_then_refused` in `crates/freshet/tests/cluster/import_refusals.rs`

## How it showed

The import stopped with `cannot change the type of signed from datetime to bool`. The export now fails, and the case passes.

## Cause

The export assumed that a schema only grows, which `drop` had ended.

## Fix

It fails if a name comes back with another type. A page counts only if the schema was the same before and after it, and is otherwise read again. A failed export ends its file with a line that no import takes.

## Cost

One more query for each change of schema during an export.

## Attempts to break it

Its script passes on a release build. Exports beside repeated drops found [export_misses_a_change](export_misses_a_change.md).
