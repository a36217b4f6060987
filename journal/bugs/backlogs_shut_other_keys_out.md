# One key's overfull backlogs shut every other key out of writing

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_key_that_overfills_the_pool_of_backlogs_shuts_no_modest_key_out` in `crates/governor/src/tests.rs`

## How it showed

One key sent 18 namespaces a row of 400,000 different words each, at once, on a node of 1 GiB. Another tenant's writes of one row then got a 429: for good with no indexer, and for 3 to 5 s at a time with one.

## Cause

What a backlog turns out to take beyond its estimate is charged after the commit, and cannot be refused. The pool then held 410 MB of its 268, and a key may hold only three times what is free.

## Fix

A key may have a sixty-fourth of that pool whatever others hold, as it may of the receipts, unless the node is short of memory.

## Cost

Each key can go that far beyond a full pool, which is 4 MiB on 1 GiB, until all of them together have a quarter of the pool.

## Attempts to break it

The test fails with the fix undone. In the first case, and in three like it, the other tenant's writes now succeed.

Someone else found that at first nothing bounded that sum, so that [300 keys made a node short of memory](modest_keys_fill_the_node.md).
