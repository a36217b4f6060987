# A keyword search lowers each letter by itself, so `ΝΌΜΟΣ` does not find `νόμος`

- **Status:** refuted
- **Harm:** wrong answer
- **Test:** `greek_stemming_gives_a_word_one_token_in_any_case` in `crates/model/src/text/tests.rs`

## How it showed

It does so on a real node with the default options, and still does. Nor does `STRASSE` find `straße`.

## Cause

Tokens are lowered, and Unicode's full case folding is not applied. `Σ` becomes `σ`, which is not the `ς` that ends a word.

## Fix

None. The API says that words are lowered, and leaves the rules of a language to `language` and `stemming`. Greek capitals usually lack their accents too, so `ΝΟΜΟΣ` would still miss `νόμος` after folding.
With Greek stemming, each of those spellings finds all the others. To fold by default would have every text index rebuilt, and large namespaces would answer 409 meanwhile.

## Cost

None.
