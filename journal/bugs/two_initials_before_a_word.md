# The legal tokenizer left two spaced initials apart if the second had no period and a word followed

- **Status:** partly fixed
- **Harm:** wrong answer
- **Test:** `the_legal_tokenizer_joins_initials_however_they_are_spaced_and_whatever_their_letters` and `two_spaced_initials_of_a_jurisdiction_need_no_last_period` in `crates/model/src/text/tests.rs`
- **Left:** Letters that could as well end one sentence and begin the next stay two words, so the phrase `B.C. courts` does not find `B. C courts`, nor `J.P. Morgan` `J. P Morgan`. Joining them would hide the parties of `A sold to B. C sued`. The pairs that citations use are always joined, so `Schedule D` does not find `Schedule D. C shall pay`. `two_spaced_initials_without_the_last_period_are_one_word_before_any_other` and `a_letter_that_ends_a_sentence_is_a_word_though_it_makes_a_jurisdiction_with_the_next` are expected to fail.

## How it showed

`U. S courts` did not find `U.S. courts`, nor `410 U. S at 113` `410 U.S. at 113`. Nor did `N. Y courts` or `98 R. I at 113` find their usual spellings. All now give the same tokens.

## Cause

Such letters have the shape of `A sold to B. C sued`, in which they must stay apart.

## Fix

They are joined if they are one of 32 pairs that citations use for a jurisdiction, a court or a reporter. Other pairs are joined after a number, unless the second is `A` or `I`.

## Cost

None beyond that of [small_promises](small_promises.md): it is the same new version of the index.

## What failed

No tokenizer can finish this. `They appealed to B. C judges` may speak of judges in British Columbia, or of a party B and a judge C. The text is the same, so its tokens are. If those have one word for the
two letters, the phrases `to B` and `C judges` miss it, and otherwise `B.C. judges` does. Indexing both readings at one position would make `to C` and `B judges` match, and so delete, a text that has neither.

## Attempts to break it

Someone else had `2dae3d4` index eight such texts, and searched them with this fix. Ten phrases and a BM25 score came out the same on the old segments, on an unindexed copy, and after the segments had been rewritten.
Comparing them with the old build's answers found [initials_by_case](initials_by_case.md), and the miss of `Schedule D`, which that build found.
