# The other readings of a legal query took memory that nothing counted

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_request_is_charged_for_every_reading_of_its_texts` in `crates/api/tests/wire/filters.rs`

## How it showed

By attacking [the two readings](two_initials_before_a_word.md). A filter had 200 phrases of 8 KB, each with spaced initials at both ends. It took a node of 512 MiB to 184 MiB, where it took one of `f357e41` to 86.
It was charged 50 MiB, and a key there may have 111. No node was killed, and several such requests at once were not tried.

## Cause

A request is charged by its length, and such a text is bound nine times.

## Fix

The parser charges for each other reading, in queries and in writes. The test fails without that, and the filter now gets a 413.

## Cost

The parser has no schema, so a text with such initials is charged whatever its attribute's tokenizer. That is at most about 1 MiB for a text of 8,192 ASCII characters.

## Attempts to break it

Someone else sent filters with such initials to real nodes of 1 GiB, in queries and in deletes, for both the legal and the default tokenizer. A thousand short clauses passed, and so did a hundred of 8,000 characters.
The cost shows only beyond that. With the default tokenizer, a query of 200 such long clauses passed. Those of 300 and 500, which are 2.4 and 4 MB, now get a 413, and `f357e41` answered them. Both builds refuse 800.
