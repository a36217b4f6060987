# Under stemming, a prefix that was longer than the stem found nothing

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `every_start_of_a_word_finds_it_under_stemming` in `crates/model/src/text/tests/`; `indexes_agree_with_the_rows_on_every_reading_and_prefix` in `crates/search/tests/search/text/readings.rs`

## How it showed

A review ran the reference's own `terminat! /5 lease` on its own schema. Among 3,931 contract clauses, `terminat` found 0 of 976.

## Cause

Prefixes were matched against stored tokens, and `termination` is stored as `termin`.

## Fix

An index also has the words that stemming has cut. [The design](../every-reading.md#prefixes) has the options and the cost.

## Attempts to break it

An independent tester asked for every start of words in eleven languages, with and without stemming and folding. Each found its word. Under `remove_stopwords` a prefix does not find a stop word, which is not indexed.
