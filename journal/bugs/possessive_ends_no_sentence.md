# Under the legal tokenizer, a sentence that ended in `'s.` or `n't.` ran into the next

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `the_end_of_a_longer_word_is_no_initial_or_abbreviation` and `no_sentence_ends_inside_a_name_or_a_citation_however_it_is_spaced` in `crates/model/src/text/tests/`

## How it showed

An independent tester of the clients stored `The fault was the tenant's. Notice was given later.` `ContainsNear` found `fault` and `notice` in one sentence, a delete by that filter removed the row, and a highlight gave both sentences as one.

## Cause

The word before a period was taken to be the last run of letters and digits, so the `s` passed for an initial. So did the ends of `wasn't`, `AT&T` and `10-K`, and the `ed` after a soft hyphen passed for an abbreviation. Since bytes were counted, `É.` was no initial.

## Fix

The end of the sentence is read with its characters normalized, as the tokens are. A letter is no initial if it is a possessive, the end of `n't`, or joined to a word by `&` or to a number by a hyphen. Any capital can be one.

Other letters after an apostrophe or a hyphen still end no sentence, since `Nat'l. Bank`, `aff'd.` and `non-U. S. person` are abbreviations.

## Cost

None was measured. No index depends on sentences.

## Attempts to break it

An independent tester of text search found that the fix [cut some names in two](sentence_cut_in_a_name.md).
