# A backlog of deletes took four times its charge, and stopped the queries of other namespaces

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `backlogs_of_deletes_and_of_distinct_words_take_about_what_they_are_charged` in `crates/freshet/tests/cluster/greedy/lasting.rs`; `while_memory_is_tight_only_keys_with_small_backlogs_can_add_to_them` in `crates/governor/src/tests.rs`

## How it showed

With no indexer, deletes in four namespaces took a node of 4 GiB to 4,283 MiB, and 36 of 40 queries to another namespace got a 429. The peak is now
2,213 MiB, and none is refused.

## Cause

The tail's map of ids was a hash trie with mostly empty nodes, so a delete took about 400 bytes and was charged 96. Text whose words hardly repeat
took three times its charge.

## Fix

- The map is a B-tree.
- Once a chunk is built, the key is also charged for its ids, and for whatever its text indexes take beyond the size of its rows.
- Estimates can still be wrong. So from three quarters of the memory beside the cache, well before queries are stopped, a key that holds an eighth of
  the backlogs' pool cannot add to it.

## Cost

A look-up in the tail compares ids instead of hashing one. Backlogs of deletes and of such text reach the node's limit sooner; the namespace's limit
is unchanged. `freshet_backlog_bytes` includes a third of the new charge.

## What failed

Counting a delete as 48 bytes would have refused batches that `--backlog-limit` admits today.

## Attempts to break it

Its script passes on a release build. [Single wide rows](wide_rows_outgrow_their_charge.md) still took three times their charge. One node of 1 GiB took over the full backlogs of two others at a peak of 474 MiB, but [more of them](takeover_of_many_backlogs.md) killed it.
