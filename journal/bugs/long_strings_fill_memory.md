# Long strings that begin alike made a namespace too large to open

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `long_strings_that_begin_alike_stay_out_of_the_directory_and_are_still_found_and_ordered`, `long_tokens_that_begin_alike_stay_out_of_the_directory` in `crates/search/tests/search/memory.rs`

## How it showed

7,500 drafts of 100 KB that differ only at their ends killed a node of 1 GiB each time that it opened them. It now opens them in 44 MiB.

## Cause

A dictionary's directory has the shortest key that separates each two pages, which for such strings is all of one. An open segment keeps its
directory, outside every budget.

## Fix

A segment has no column for an attribute whose separating keys would average over 512 bytes, and queries read its rows instead. An index keeps just
over 1 KiB of each token of a `pre_tokenized_array`, which is enough to tell it from any that a query may give.

## Cost

Filters and orderings on such an attribute read the rows of those segments. A query's token may be at most 1 KiB. No format changes. A segment that an
earlier build wrote keeps its large directory until it is merged, and until then needs a node with the memory that it needed before. A smaller one [sets it aside](old_directories_fill_memory.md).

## Attempts to break it

Its script passes on a release build. Filters, orders, groups, `Min`, `Max` and `limit.per` on strings and arrays that have no column got the same answers as from `2dae3d4`. So did scores, phrases and prefixes on tokens of about 1 KiB, with the cut inside a character. One order [killed the node](order_by_long_strings.md).
