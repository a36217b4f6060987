# A write of words that never repeat killed the indexer that folded it

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `words_that_never_repeat_are_indexed_or_refused`, `a_large_node_takes_no_write_that_its_small_indexer_could_not_fold` and `no_write_at_the_limits_is_deadly_if_its_words_never_repeat` in `crates/freshet/tests/cluster/greedy/`; `a_fold_leaves_indexes_that_together_outgrow_its_room_to_a_merge`, `the_shares_of_a_first_text_index_keep_to_their_jobs_though_a_few_rows_have_all_the_words` and `a_merge_gives_up_on_an_analysis_that_finds_far_more_terms_and_the_next_one_expects_them` in `crates/search/tests/search/memory.rs`

## How it showed

One write had eight rows, each with 1.3 million different words of five characters. It took an indexer of 1 GiB past its memory. With seven rows the peak was 997 MiB. The node stayed up, and answered a bystander throughout.

## Cause

Each word costs about 100 bytes while its index is built and written, and every forecast went by the text's bytes. Reading found four more ways to the same end:

- A merge forecast a first text index at three times its rows, and a new analysis at the size of the old index.
- A split merge took all rows to be alike, so a few long ones could land in one share.
- A fold that was too large for its class still ran beside the merges.
- A node took writes by its own memory, however small the indexers were.

## Fix

- Whatever builds text indexes is given its room, and leaves out an index that outgrows it. Queries read those rows meanwhile. A chunk and a fold get 32 MiB and four times their text, and a merge what its forecast leaves.
- The merge that builds a missing index cannot give up. So it is forecast for words that never repeat, at 24 times the bytes of the blocks that it reads. Shares are cut by size, and halved if they are still too large.
- A fold's forecast includes that room, and the columns of its strings. A fold that is far too large for its class takes the memory of the large merges, and a job that is too large for that runs alone.
- A row cannot be split. One whose strings have over 64 MiB, or over 2,097,152 different words, gets a 413, also as the result of a patch. So does a write of over an eighth of the smallest indexer's memory.
- An indexer refuses a fold whose rows alone cannot fit, which happens only if it joined after the write. One of under 2 GiB returns freed memory at once, as a small node does.

## Cost

The first index of an attribute that is made searchable is built in about five times as many shares, which are merged again afterwards. Fewer folds of text run at once on one indexer. A large fold on a small indexer can wait for a large merge.
A row with over 8 MiB of strings is analysed three more times before it is logged. A keyword search gets a 409 while over 100,000 rows await an index that was left out.

## What failed

Nothing was built and dropped. Counting each write's words against the backlog was rejected, since it would analyse all text twice and miss attributes that become searchable later.

## Attempts to break it

Its author tried first. A node of 4 GiB gave an indexer of 1 GiB single writes at the new limit. Its peak was 696 MiB for filterable strings, 865 for arrays of strings, 356 for vectors, 222 for bare rows, and 381 for one row of 48 MB with two million words.
A row that an older build accepted beyond the new limits can still be too much for a small indexer, once it is searchable.

[The search for deadly requests](../deadly-requests.md) gave an indexer of 1 GiB several writes of 56 MB at once, each row with two million words. It stayed under half of its memory, but the machine was too busy for it to finish their indexes. Ordinary batches got no 413 or 503.
