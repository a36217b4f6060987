# Keyword search missed words that a reader could see

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `no_invisible_character_hides_a_word`, `a_word_is_found_across_the_hyphen_that_ends_a_line`, `the_spellings_that_a_language_allows_find_each_other`, `a_word_is_found_beside_one_that_leans_on_it` and `every_tokenizer_finds_a_word_however_its_accents_are_encoded` in `crates/model/src/text/tests/`

## How it showed

In a review, `affidavit` missed the same word with U+200E after it, `assureur` missed `l'assureur`, and under the default tokenizer `décret` missed its decomposed form.

## Cause

Unicode's word boundaries keep invisible marks and apostrophes within a word, and the default tokenizer normalises nothing.

## Fix

The `legal` tokenizer has [rules for the whole class](../every-reading.md#the-same-word). The others keep their tokens, and a query names both encodings of its accents.

## Attempts to break it

An independent tester tried pairs of spellings in eleven languages, both ways, with and without stemming and folding, by every token filter, `BM25` and highlights. That found [typeset_signs](typeset_signs.md) and [hyphenated_word_in_no_fragment](hyphenated_word_in_no_fragment.md).
