# The legal tokenizer left two spaced initials apart if the second had no period and a word followed

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `two_spaced_initials_without_the_last_period_are_one_word_before_any_other`, `a_letter_that_begins_a_sentence_is_a_word_after_the_initials_of_any_name`, `the_legal_tokenizer_joins_initials_however_they_are_spaced_and_whatever_their_letters`, `two_spaced_initials_of_a_jurisdiction_need_no_last_period`, `a_letter_that_ends_a_sentence_is_a_word_though_it_makes_a_jurisdiction_with_the_next` and `a_letter_that_begins_a_sentence_is_a_word_though_the_last_one_ended_with_initials` in `crates/model/src/text/tests/`; `a_legal_query_finds_its_own_words_wherever_it_begins_and_ends_among_spaced_initials` in `crates/api/tests/wire/text_filters.rs`

## How it ended

It was closed by [indexing every reading](../every-reading.md). `B.C. courts` still missed `B. C courts`. A joined token now says how many words it spans, which rules out the false matches `to C` and `B judges`. The sections below tell of the tokenizer that guessed.

## How it showed

`U. S courts` did not find `U.S. courts`, nor `410 U. S at 113` `410 U.S. at 113`. Nor did `N. Y courts` or `98 R. I at 113` find their usual spellings. All now give the same tokens.

## Cause

Such letters have the shape of `A sold to B. C sued`, in which they must stay apart.

## Fix

They are joined if they are one of 32 pairs that citations use for a jurisdiction, a court or a reporter. Other pairs are joined after a number, unless the second is `A` or `I`.

That first made `Schedule D` miss `Schedule D. C shall pay`, which `2dae3d4` found. An earlier fix had done the same to `to B` in `A sold to B. C, however, sued`. So two such letters now stay apart before a word, a comma or a parenthesis
if they follow any word but `the`, `a`, `an`, `in` or `under`. `U. S` stays apart only after `Exhibit` and seven such words.

A query may lack the words that decide this. So its first and its last such pair are read both apart and joined, and a row matches if any reading does. BM25 takes the best reading.
That also lets `J. P Morgan` find `J.P. Morgan`. Both new tests fail without this.

A letter after the spaced initials of one of seven places stays apart in the same way, unless it makes a known name such as `U. S. C`. So `B sued` finds `the U. S. B sued` again, as at `2dae3d4`.
A query's no-break spaces count as plain ones when its readings are found, as they do for the tokenizer. Before that, `D. C shall pay` with such a space missed the text that it was copied from.
The tests fail without these two changes, and both cases now pass on a real node.

## Cost

`legal` indexes got version 4. Those of `2dae3d4` and of `f357e41` are rebuilt by themselves, [at the same cost as before](small_promises.md). A query with such letters has up to nine readings, and [is charged for them](readings_uncharged.md).
While a node and an indexer differ in that version, the indexer rebuilds an index again and again in vain, and a 409 lasts until both have been upgraded.
`N.Y. courts` does not find `of N. Y courts`, as at `2dae3d4`, though `f357e41` found it. To miss the very words of a text is worse than to miss another spelling of them.

## What failed

No tokenizer can finish this. `They appealed to B. C judges` may speak of judges in British Columbia, or of a party B and a judge C. The text is the same, so its tokens are. If those have one word for the
two letters, the phrases `to B` and `C judges` miss it, and otherwise `B.C. judges` does. Indexing both readings at one position would make `to C` and `B judges` match, and so delete, a text that has neither.
Reading a query's `A.I.` as two words as well would make it find `§ 2(a)(i)`.

Joining more of these letters was built twice, and each time had to be narrowed again, as told under Fix. A [second test of the row](phrase_misses_its_text.md), with its doubtful letters joined, could make `B.C. courts` find `B. C courts`.
It was not built, since it only trades one wrong answer for another: `B.C.` would then find, and delete, `A sold to B. C sued`. Nothing in the text tells the two apart.

## Attempts to break it

Someone else had `2dae3d4` index eight such texts, and searched them with this fix. Ten phrases and a BM25 score came out the same on the old segments, on an unindexed copy, and after the segments had been rewritten.
Comparing them with the old build's answers found [initials_by_case](initials_by_case.md), and the miss of `Schedule D`, which that build found.

The author of that miss's fix had `2dae3d4` and `f357e41` each index fifteen such texts. Sixteen queries, as phrases, tokens, BM25 and `ContainsNear`, came out the same on the old segments, on an unindexed copy, and after the rebuild.
Every phrase found all that `2dae3d4` had found. Of what `f357e41` had found, only the spelling named under Cost was lost. The case of [small_promises](small_promises.md) still holds.

Someone else cut 869 queries out of 1,500 random texts of letters, initials and short words, with and without stop words. All were run as phrases, and about 250 as tokens, prefixes, negations, `ContainsNear` and BM25. Each gave one answer on the segments
of `f357e41`, unindexed, and after the rebuild. Many that begin or end inside joined letters miss their own text, which is [now fixed](phrase_misses_its_text.md): 293 did, against 324 at `f357e41` and 186 at `2dae3d4`. For five queries, a delete by each token filter or its negation took just
the rows that the query gave. During a rebuild, 20,000 rows were answered rightly, and 120,000 got a 409 until a second after an indexer of the new build had started. The two later changes came after these runs.

A third person read those two changes, and ran six texts such as `the U. S. B sued` as phrases on real processes. Each found its own row. No-break spaces were not run.

Once every reading was indexed, an independent tester made random texts of such pieces, under seven sets of options. Each text was found by its own phrase and words, and every answer, score and highlight was the same in the tail and in segments.
