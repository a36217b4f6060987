# Under the legal tokenizer, a sentence ended inside a name or a citation

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `no_sentence_ends_inside_a_name_or_a_citation_however_it_is_spaced` and `a_sentence_ends_at_a_word_that_only_looks_like_an_abbreviation` in `crates/model/src/text/tests.rs`
- **Left:** Under `legal`, a sentence still ends at an abbreviation that a tab follows, and at `Def.`, `Pl.` and `Mot.` So `ContainsNear` by sentence misses words on either side of `Def. Ex. 4`. `no_sentence_ends_at_a_tab_inside_a_citation` and `no_sentence_ends_at_the_short_form_of_a_party` are expected to fail.

## How it showed

An independent tester of text search found that `ContainsNear` by sentence missed `court` and `held` in `The court in B&O. R. Co. v. Baugh held so.` It did so too around `pre-1990-U. S. law` and `Def's. Ex. 4`. Those were regressions of [another fix](possessive_ends_no_sentence.md). A thin space or a tab after an abbreviation had always ended a sentence.

## Cause

That fix ended a sentence at the last letter of a longer word, whatever followed. Only plain and no-break spaces were skipped after a period.

## Fix

Such a letter ends no sentence before another initial or a word such as `Co.` Nor does the possessive of `Def.` or `Pl.` Any space is skipped, but no tab or line break.

## Cost

None was measured. No index depends on sentences.

## What failed

A wider fix skipped tabs too, and knew `Def.`, `Pl.` and `Mot.` as abbreviations. An independent tester of words found that sentences then ran on after `sold to DEF.`, `12 Park Pl.`, `its MOT.` and a table's cell with `No.`, which they did not in `ae91e24a`. Those rules were undone, and the second test keeps the cases.
