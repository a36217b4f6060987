# An import took a word in braces for an array

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `one_word_in_braces_is_not_taken_for_an_array_unasked`

## How it showed

An independent tester imported a CSV column of GUIDs as Windows writes them, `{6F9619FF-...}`. It became `[]string` for good, without the braces. So did placeholders such as `{name}`.

## Cause

Each cell is also an array of one element, as PostgreSQL writes it.

## Fix

If no cell of a new column shows plainly that lists are meant, the import stops and asks for a declaration.
