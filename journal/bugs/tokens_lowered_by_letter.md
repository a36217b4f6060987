# A keyword search lowered each letter by itself, so `ΦΩΣ` did not find `φως`

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_word_that_ends_with_a_sigma_is_found_in_either_case`, `final_sigmas_are_found_in_a_text_that_mixes_their_cases`, `every_token_filter_ignores_the_case_of_each_final_sigma` and `a_token_with_too_many_final_sigmas_is_refused_unless_it_is_dropped` in `crates/api/tests/wire/text_filters.rs`; `the_spellings_of_final_sigmas_are_one_token_in_every_index` in `crates/search/tests/search/text/mod.rs`

## How it showed

It is the same fault as [fuzzy_final_sigma](fuzzy_final_sigma.md). On a real node with the default options, `ΝΌΜΟΣ` did not find `νόμος`. It was first judged no bug, since capitals usually lack their accents too. But `φως` has none, and Unicode lowers `ΦΩΣ` to just that.

## Cause

`Σ` always becomes `σ`, which is not the `ς` that ends a word.

## Fix

Unless case matters, a token has `σ` for each final sigma, in texts and in queries alike. An index still stores each spelling as it did, so none is rebuilt. A search of an index looks up all the spellings of each token, and treats their lists as one.
So filters, phrases, prefixes, highlights and BM25's counts all see one word, whether or not the rows are indexed.

Words are still lowered and not folded, as the API says, so `STRASSE` does not find `straße`, nor `ΝΟΜΟΣ` `νόμος`.

## Cost

Such a word is looked up twice. Where a segment has both spellings, BM25 decodes and merges their whole lists, and is charged for that. A phrase with such a word takes the slower way of `ContainsNear`.
Punctuation can join several such words into one token, and each doubles its spellings. So a query for a token with over six gets a 400.

## What failed

The first fix read the whole query twice, with all its final sigmas in each form. That left `φως της` missing `ΦΩΣ της`, and BM25 counting the words of one case.
To store one token for both forms would be simpler, but every text index in any language would be rebuilt, and large namespaces would answer 409 meanwhile.

## Attempts to break it

A second person read the fix, and had `ae91e24a` index 8,000 rows of mixed case on real processes. Each row also had its text with one other letter for every sigma, as a reference.
Of 168 token filters, phrases, prefixes, `ContainsNear` and BM25 queries, with the default and the `legal` tokenizer, that build answered 97 otherwise than the reference. With this fix none differed, on the same segments, nor after a ninth of the rows were overwritten.

An independent tester ran rolling upgrades and rollbacks under writes, on 4,000 rows that `ae91e24a` had indexed. The new build matched the reference in all 468 queries, and every answer of a mixed cluster was that of one build or the other.
Very large queries with many sigmas crashed nothing and starved no other namespace, though the worst went from 0.5 s to 5.8 s on a debug build. Greek stemming was not tried.
