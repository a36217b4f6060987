# An export that succeeded had rows that no schema line described, if an attribute came and went during one page

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_page_with_an_attribute_that_came_and_went_is_not_described` and `an_export_fails_if_no_namespace_could_hold_all_its_attributes` in `crates/tools/src/export.rs`

## How it showed

While a client declared, set and dropped one attribute in a loop, 4 of 25 exports succeeded with such rows. An import would guess their type, so a `datetime` would become a `string`. None of 60 does now.
By reading, an export could also name more attributes, with those dropped meanwhile, than its import could create.

## Cause

A page counted if the schema was the same before and after it, which two changes can bring about.

## Fix

A page is also read again unless each of its values is of its declared type. An export fails once it has seen over 1,024 attributes.

## Cost

The tool looks at each value once more.

## Attempts to break it

The new check could refuse a sound page, so that was tried. On a release build of `0adb3183`, every type and its array, with extreme values, nulls and empty arrays, and each kind of vector were exported and imported again, with and without `--base64`.
All came back the same. The race with a changing schema was only read.
