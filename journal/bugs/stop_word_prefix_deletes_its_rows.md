# A write under `Not` of a prefix took the rows in which that began a stop word

- **Status:** fixed
- **Harm:** lost data
- **Found by:** an independent tester of the engine and of imports
- **Test:** `a_write_cannot_be_filtered_by_a_text_that_loses_a_stop_word` in `crates/api/tests/wire/text_filters.rs`

## How it showed

Under `remove_stopwords`, a delete of the rows that lacked `last will*` took "Last will and testament".

## Cause

Stop words are not indexed, and a prefix did not count as a word that is dropped.

## Fix

Such a write gets a 400. That goes for any prefix on such an attribute, since the library does not show its lists of stop words.

## Attempts to break it

A tester found that no prefix finds a word over `max_token_length` either. The manual says that those are not indexed, and only refusing every negated prefix would avoid it.
