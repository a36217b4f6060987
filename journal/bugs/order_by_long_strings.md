# One query that ordered by long strings killed a node

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `an_order_by_long_strings_is_charged_for_those_that_it_keeps` in `crates/search/tests/search/memory.rs`

## How it showed

Among 7,500 drafts of 100 KB, two queries for the first 10,000 ids in order of the text took a node of 1 GiB past its memory. They are now refused, and the node stays at about half of it.

## Cause

Each segment keeps a copy of the key of each of its first rows, and nothing counted those.

## Fix

A key's bytes beyond the first 64 are charged for as long as it is kept.

## Cost

Such a query gets a 413 or a 429 if the strings of the rows that it considers do not fit its key's share.

## Attempts to break it

This was only read, and nothing was found. Both ways of finding a segment's first rows charge their keys, and those of the tail are borrowed and not copied.
