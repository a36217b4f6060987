# The other readings of a legal query took memory that nothing counted

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_request_is_charged_for_every_reading_of_its_texts` in `crates/api/tests/wire/text_filters.rs`; `only_the_legal_tokenizer_charges_for_the_other_readings_of_initials` in `testing/simulation/tests/scenarios/bodies.rs`

## How it showed

By attacking [the two readings](two_initials_before_a_word.md). A filter had 200 phrases of 8 KB, each with spaced initials at both ends. It took a node of 512 MiB to 184 MiB, where it took one of `f357e41` to 86.
It was charged 50 MiB, and a key there may have 111. No node was killed, and several such requests at once were not tried.

## Cause

A request is charged by its length, and such a text is bound nine times.

## Fix

Each other reading is charged when it is bound, in queries and in writes. At first the parser charged for them, whatever the tokenizer.

## Cost

Under the legal tokenizer, a text of 8,192 ASCII characters with such initials is charged up to about 1 MiB more. A write's filter is charged again if the schema changes while it waits.

## Attempts to break it

Someone else sent filters with such initials to real nodes of 1 GiB, in queries and in deletes, for both the legal and the default tokenizer. A thousand short clauses passed, and so did a hundred of 8,000 characters.
The cost shows only beyond that. With the default tokenizer, a query of 200 such long clauses passed. Those of 300 and 500, which are 2.4 and 4 MB, got a 413, and `f357e41` answered them. Both builds refuse 800.

That was a regression, and so the charge was moved to the binding. Both tests fail if every tokenizer is charged. On 1 GiB, queries and deletes of 300 and 500 such clauses now pass under the default tokenizer.
Under the legal one, 300 pass at a peak of 251 MiB, and 500 get a 413.
