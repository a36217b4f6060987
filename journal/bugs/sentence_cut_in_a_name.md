# Under the legal tokenizer, a sentence ended inside a name or a citation

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `no_sentence_ends_at_a_tab_inside_a_citation`, `no_sentence_ends_at_the_short_form_of_a_party`, `no_sentence_ends_inside_a_name_or_a_citation_however_it_is_spaced` and `a_sentence_ends_only_where_that_is_certain` in `crates/model/src/text/tests/`

## How it ended

It was closed by [indexing every reading](../every-reading.md). Sentences still ended at a tab and at `Def.` Now one ends only where that is certain, so `12 Park Pl. Smith left` is one sentence too. The sections below tell of the tokenizer that guessed.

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
