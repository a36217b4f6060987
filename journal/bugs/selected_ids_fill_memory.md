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

None yet. [The search that found it](../deadly-requests.md) says what was run again after the fix.
