# Under the legal tokenizer, a phrase could miss the text that it was copied from

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_legal_query_finds_the_random_text_that_it_was_copied_from` and `spaced_letters_are_found_both_apart_and_joined` in `crates/api/tests/wire/text_filters.rs`; `an_index_counts_no_word_for_another_reading` in `crates/search/tests/search/text/mod.rs`

## How it showed

`B sued` did not find `the S. E. C. B sued`, nor `A. Smith` `Roe V. A. Smith`. Of 869 phrases that were cut from random texts of letters and initials, 117 missed their own text on a real node, against 74 at `2dae3d4`.

## Cause

The fixes of [small_promises](small_promises.md) and [two_initials_before_a_word](two_initials_before_a_word.md) join some letters or not by the words around them. A phrase lacks those words, or begins among the joined letters.

## Fix

A token filter also matches a row that passes the same test with such letters kept apart. That analysis joins only what no other word can change: `U.S.C`, and spaced initials that each have their period, other than a `v`.
It must read the row, so an index now marks which letters are in doubt in which rows. The second test applies only to a row that has the query's marks. So `V. A.` finds `Roe v. A. Smith`, but not `§ 2(v)(a)`.

Of the 869 phrases, 61 still miss. Each begins or ends inside such a certain name, which [the API](../../docs/api/keywords.md#the-legal-tokenizer) defines as one word, and `2dae3d4` missed each too.
To match those would make `U. S.` find `15 U. S. C.`, which `U.S.` does not.

## Cost

`legal` indexes have version 5, and are rebuilt by themselves [as before](small_promises.md). One whose texts have marks takes two more bytes for each row, and a few for each mark. Indexing passes over each text once more, which was not timed.
A token filter with a lone letter reads the rows that have its marks and its other words, unless they match anyway. It is charged for the second test.

## What failed

At first the marks were terms of the index itself. `verify` counts a row's terms against its length, so that of an earlier build would have called a sound segment damaged. They are now an index of their own, in a field that earlier builds skip.

A space with an accent after it can be a token, and was at first taken for a mark. `no_token_is_taken_for_a_mark` failed then, and passes now.

## Attempts to break it

Its author ran the property test on 400,000 random texts, half of them with stop words and stemming. That found [phrase_of_stop_words](phrase_of_stop_words.md).
On real processes, `2dae3d4` and `9fc89dfd` each indexed 1,500 texts. Then 200 of the phrases, as phrases, negations, tokens, prefixes, `ContainsNear`, scores and highlights, gave one answer on the old segments, unindexed, and rebuilt.
Deletes by 40 such filters took just the rows that the query gave, or were refused. `9fc89dfd` verified the new segments as sound, and after a rollback it missed the same phrases as before.

Someone else then ran 1,200 filters on real processes, over arrays of texts with odd characters and four sets of options. The answers were the same unindexed, on segments of `2dae3d4` and `9fc89dfd`, beside an old indexer, and rebuilt.
No row that `9fc89dfd` found was lost, `Not` was the complement, and 115 patches by filter took just the rows of their queries. A rollback was not run again.
Beside the old indexer the bucket was written to all the while, as the changelog warns. Ordinary queries with the word `a` had become [far slower](article_reads_many_rows.md).
