# Under `legal`, `®`, `№` and `œ` hid a phrase

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_typeset_sign_finds_what_is_typed_for_it`

## How it showed

An independent tester tried pairs of spellings in eleven languages. The phrase `Acme widget` missed `Acme® widget`, `No. 5` missed `№5`, and in French `oeuvre` missed `œuvre`.

## Cause

`®` counts as an emoji, and so was a word. NFKC joins `№` to its number, and leaves `œ` alone.

## Fix

Each is respelled before the text is split. No released build has stored this version of the tokenizer, so its number stays.

These stay apart, since each is another spelling and not another printing: `PhD` and `Ph.D.`, a grave accent for an apostrophe, and Italian `attivita'` for `attività`. `vent'anni` stays one word.
