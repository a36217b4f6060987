# A word was missed if only some of its accents were composed

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_word_is_found_in_every_form_that_unicode_holds_equivalent` and `an_unrevised_index_is_not_believed_about_the_words_that_have_changed` in `crates/model/src/text/tests/languages.rs`

## How it showed

An independent tester of searches stored Vietnamese as Windows-1258 encodes it. Searches missed it, and a delete under `Not` took its row.

## Cause

Indexes kept a word as it was written, and a query named only three of its forms.

## Fix

Every word is composed before it is filtered, so a query needs one form. Its length is that of the composed word too. To name all forms in the query would have spared the indexes, but their number doubles with each accent.

An index now records a revision beside its analysis. One without it answers only for the rows whose tokens have not changed, and the others are read.

## Cost

Every text index is rebuilt once after the upgrade. Until then, the first keyword query of a segment reads its rows. An index that is already outdated in other ways is rebuilt only once every member has `format-7`.
