# A partial delete by filter got a 413 however often it was sent

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_partial_write_by_filter_does_as_many_rows_as_its_memory_allows` in `testing/simulation/tests/scenarios/bodies.rs`

## How it showed

On a node of 1 GiB, `delete_by_filter_allow_partial` over four million ids of 64 bytes was refused, and so made no progress.

## Cause

[The ids that it selects are charged](selected_ids_fill_memory.md), but it still selected as many as the backlog had room for.

## Fix

A partial delete or patch selects no more rows than are likely to fit its key's memory. If they do not fit all the same, as when they lie far apart, it tries again with a quarter as many, up to five times.

## Cost

It takes more calls on a small node. On 1 GiB, one call deletes at most 262,144 string ids, or 786,432 others.

## Attempts to break it

The test fails with the fix undone. The first case now deletes 262,144 rows a call. A filter that matched one row in fifty, and a partial patch, were applied too, and the node's peak was 581 MiB.

Someone else repeated a partial delete and a partial patch of 108,000 string ids on a node of 256 MiB, with a few rows of 40 KB among the patched ones. They took 3 and 7 calls. After each, a count agreed with the rows affected, and `rows_remaining` was true exactly while rows remained.
