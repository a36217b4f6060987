# With `ascii_folding`, a word without its accents could miss the word with them

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `stemming_keeps_the_matches_of_folding_in_spanish`, `a_stop_word_is_found_without_its_accents_too`, `folding_reaches_an_accent_that_is_a_character_of_its_own`, `stemming_keeps_the_matches_of_folding_in_english_german_and_dutch` and `indexes_of_folded_words_are_rebuilt` in `crates/model/src/text/tests/`

## How it ended

It was closed by [indexing every reading](../every-reading.md). `indemnizacion` still missed `indemnización`, and `fur` the stop word `für`. Such a word now also has the token of its bare spelling, at the same position. The sections below tell of the tokenizer that guessed.

## How it showed

An independent tester of the clients turned on both `stemming` and `ascii_folding`. BM25 of `resume` missed `résumé`, and in Spanish `garantia` missed `garantía`. With folding alone, `resume` missed a `résumé` whose accents were characters of their own, as PDFs give them.

## Cause

`alyze` drops stop words, then stems, and folds last. So `résumé` became `resume`, but `resume` became `resum`. It folds only composed letters.

## Fix

Under `ascii_folding`, a word with separate accents is composed and analysed again, and a Latin letter loses any accent that is left. In English, German and Dutch a word is folded before it is stemmed.

## Cost

Indexes with `ascii_folding` have version 3, or 6 under `legal`, and are rebuilt by themselves [as others were](small_promises.md). No other index changes. Such words are analysed up to four times, which was not timed.

An independent tester of words found another price. In those three languages a word with accents now has the stem of its bare spelling, with all that follows from it. So with `stemming`, `Nestlé` matches `nestled`, `Andrés` and `Andre` match, and the prefix `résumé` no longer finds `résumé`, whose stem is `resum`. `ae91e24a` answered so only for the bare spellings.
The fix was kept, since that is what stems and prefixes are documented to do, while the old miss broke the promise of `ascii_folding`.

## What failed

Folding first was tried on Debian's word lists for ten languages, with plurals added to the Spanish one. It mends each word that its bare spelling missed. But it parts others from most of the forms that shared their stem, such as `amplificación` from `amplificador`, and that harms those who spell rightly.

| Language | Words with accents | Mended | Parted |
|---|---|---|---|
| English | 159 | 57 | 4 |
| German | 77,580 | 47 | 0 |
| Dutch | 5,386 | 46 | 0 |
| Danish | 78,789 | 2,213 | 897 |
| Norwegian | 186,691 | 4,790 | 2,222 |
| Swedish | 41,642 | 1,519 | 862 |
| Spanish | 28,283 | 5,687 | 4,128 |
| Italian | 6,190 | 3,946 | 3,915 |
| French | 141,499 | 44,174 | 42,751 |
| Portuguese | 114,793 | 59,170 | 56,431 |

So it was kept for the first three, where `fiancé` no longer finds `fiancée`. The other eight languages were not measured. To have both would take two tokens at one position, which phrases and scores do not allow for.

To know stop words by their folded form was not built: it would drop words that differ from one only by an accent, such as the French `thé` under English, or the Dutch `één`.

## Attempts to break it

Once every reading was indexed, an independent tester made random texts of such pieces, under seven sets of options. Each text was found by its own phrase and words, and every answer, score and highlight was the same in the tail and in segments.
