# A delete by filter that matched millions of rows killed a node

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `the_ids_that_a_write_selects_are_charged_and_listed_a_segment_at_a_time` in `crates/search/tests/search/memory.rs`

## How it showed

Two calls of `delete_by_filter` that matched eight million rows took a node of 1 GiB past its memory, with or without `delete_by_filter_allow_partial`.

## Cause

Each segment listed up to five million ids, and all the lists were then copied and sorted together. None of that was charged, nor bounded by what the node could have written.

## Fix

No more ids are sought than one write has room for. They are listed one segment at a time, only the lowest are kept, and all of it is charged.

## Cost

On a node that has no room for five million deletes, a filter that matches more than that gets a 413 where it got a 400.

## Attempts to break it

[The second search](../deadly-requests.md), by someone else, ran the first case again on real processes, and also over four million ids of 64 bytes. No node died.
One partial delete over the eight million rows was applied, at a peak of 644 MiB. Two at once both got a 429, and over the long ids even a partial one [got a 413](partial_write_too_large.md) on a node of 1 GiB.
A delete [by a tree of filters](filter_sets_fill_memory.md) did kill the node, and so did [deletes of scattered ids](scattered_ids_fill_memory.md).
