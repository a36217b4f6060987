# A keyword search lowered each letter by itself, so `ΦΩΣ` did not find `φως`

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `a_word_that_ends_with_a_sigma_is_found_in_either_case` and `final_sigmas_are_found_in_a_text_that_mixes_their_cases` in `crates/api/tests/wire/filters.rs`
- **Left:** Without Greek stemming, a phrase or `ContainsAllTokens` with several words that end with a sigma can miss a text that has only some of them in capitals: `φως της` does not find `ΦΩΣ της`. BM25 counts only the words of one case there. `final_sigmas_are_found_in_a_text_that_mixes_their_cases` is expected to fail.

## How it showed

On a real node with the default options, `ΝΌΜΟΣ` did not find `νόμος`. It was first judged no bug, since capitals usually lack their accents too. But `φως` has none, and Unicode lowers `ΦΩΣ` to just that.

## Cause

`Σ` always becomes `σ`, which is not the `ς` that ends a word.

## Fix

A query is also read with all its final sigmas in each form. The first test fails without that. On a real node, BM25 now gives `νόμος` and `ΝΌΜΟΣ` one score, and highlights both.
Words are still lowered and not folded, as the API says, so `STRASSE` does not find `straße`, nor `ΝΟΜΟΣ` `νόμος`.

## Cost

A query with such a word has two or three readings, each of which is looked up and charged.

## What failed

To give both forms one token would mend the rest, and was not built. Every text index in any language would be rebuilt, and large namespaces would answer 409 meanwhile.
