# The `legal` tokenizer missed four kinds of spelling that it promises

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `the_legal_tokenizer_keeps_its_rules_in_rarer_words_and_other_scripts` in `crates/model/src/text/tests/languages.rs`

## How it showed

An independent tester of searches missed `ausgeübt` by `ausgeuebt`, Turkish capitals by a prefix, Arabic and Korean words across a zero-width space, and a word with a space after its soft hyphen.

## Cause

A query converted all umlauts or none, and never `ue` after `e`. A Turkish reading kept only its stem. Gaps opened only in scripts with capitals. A soft hyphen needed its line break at once.

## Fix

A query names each combination of a word's first four umlauts. The Turkish reading is also indexed whole. Gaps open in scripts that space their words, and spaces may follow a soft hyphen.

## Cost

Turkish `legal` indexes with stemming answer for no row until they are rebuilt.
