# A legal token filter with the word `a` read thousands of rows, and could time out

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_legal_query_with_an_article_reads_no_row_that_lacks_its_other_words` and `a_request_is_charged_for_every_reading_of_its_texts` in `crates/api/tests/wire/text_filters.rs`

## How it showed

A real node on an overloaded machine held 8,000 texts of 1,500 words, half of which had `V. A.` somewhere. The phrase `a reasonable person` took 30 s on a development build, where a release build of `9fc89dfd` took 63 ms.
`ContainsAllTokens` of `a zebra`, which no row had, took 22 s or got a 503. So did `ContainsAnyToken`, with `remove_stopwords`.

## Cause

The [second test](phrase_misses_its_text.md) of a token filter reads the rows that have the query's marks and its other words. It left out the last word, which might be a prefix, and the order of the words, and a mark did not say where in a row its letter was. It also ran for a letter that is dropped as a stop word.
And it was charged for every byte of its text, so a long text of few words could get a 413.

## Fix

The last word counts, as a prefix if it is one, and a phrase's longest run of plain words must be in the row as a phrase. A joined letter is also marked with the first two letters of the next word.
A test of any or all tokens whose lone letters are all dropped has no second test. Long runs of punctuation are not charged.
Both tests fail without this. On the same texts, the queries for `a zebra` now take 10 ms, and the phrase 62 ms. The same 61 of the 869 phrases miss as before, and `9fc89dfd` still verifies the new segments. Of 1,200 random filters, four changed their answers. In each, the second test had let a prefix find a word that was dropped for its length, which a prefix never finds otherwise.

## Cost

A joined letter can have one more mark, so there are 18,980 different ones, where there were 1,404. The layout and the version of the index are the same.
A phrase that ends with a lone letter, such as `Exhibit A`, still reads each row that has its other words and that letter joined to a later one, unless it matches anyway.

## Attempts to break it

Someone else read the narrowing by words, runs and prefixes, the longer marks and the smaller charge, and found no row that they wrongly leave out. `384653b0` stored version 4, so its indexes are rebuilt with the longer marks. Nothing new was run.
