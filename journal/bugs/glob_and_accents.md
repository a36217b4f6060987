# In a glob, `?` and classes matched bytes, so a delete removed rows with accents that it should have kept

- **Status:** fixed
- **Harm:** lost data
- **Test:** `a_glob_matches_characters_and_not_bytes` in `crates/api/tests/wire/text_filters.rs`

## How it showed

`NotGlob "M?ller"` in a delete removed `Müller`, and `Glob "*[é]*"` removed `Peña`. The case now passes.

## Cause

`globset` writes a regular expression over bytes, and we compiled it as it was. It also leaves out an empty alternative, so `report{,-final}.pdf` missed `report.pdf`.

## Fix

`Pattern::glob` turns that expression into one over characters, and keeps empty alternatives. A character is a code point: text is not normalised.

## Cost

`IGlob` now ignores the case of all letters, where it ignored that of ASCII letters alone. Each `?` and `*` compiles to more, so a glob with thousands of them reaches the limit of 1 MiB.

## Attempts to break it

Its script passes on a release build. Over 1,000 random globs, with and without case, and 1,500 random regular expressions agreed with Python's `re` on 500 strings of accents, emoji and line breaks.
So did five patterns with over 100,000 states, on strings of 40,000 letters.
