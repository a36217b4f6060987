# `"full_text_search": true` reset an attribute's options

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `test_turning_keyword_search_on_again_keeps_its_options`

## How it showed

One write declared `stemming`, and the next sent `true`, as a loader may with every batch. `terminate` then no longer found `terminated`.

## Cause

`true` was read as an empty object, which replaces the options, though the reference says that what a declaration leaves out stays.

## Fix

`true` keeps any options that there are. `{}` still resets them.
