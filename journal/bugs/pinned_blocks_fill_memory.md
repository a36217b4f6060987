# Cold vector searches killed a node with the blocks and records that they fetched

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_cold_search_among_short_vectors_asks_for_a_window_of_rows_at_a_time` in `crates/search/tests/search/many_rows.rs`; `a_small_filter_is_charged_for_the_blocks_that_it_pins` in `testing/simulation/tests/scenarios/bodies.rs`

## How it showed

Sixteen `kNN` queries, or sixteen calls of the recall endpoint, killed a node of 1 GiB that had eight million short vectors. So did sixteen `ANN` queries for 10,000 rows among four million, from far away.
One `kNN` query among those took it to 992 MiB, and a node of 4 GiB to 4,036 MiB.

## Cause

A query's turn to pin blocks counted for at most 16 MiB, whatever it then pinned. A record counted only for its bytes, which for a short vector is a small part of what it takes.
An exact scan filled its window by the cost of what was missing. If that was at first only the few blocks that say where rows are, it took in every row, and then asked for them all at once.
The window for measuring a shortlist grew with the answer, to over a gigabyte.

## Fix

A query's key is charged for what it pins beyond two turns, and for its lists of what it lacks. A pinned record counts for its overhead. An exact scan keeps to its window in every round.
The window for a shortlist was bounded by the fix to [long_shortlists_read_many_times](long_shortlists_read_many_times.md).

## Cost

Large cold queries can get a 429, and one that needs over 224 MiB of blocks at once on a node of 1 GiB gets a 413. A filter of 27,000 values, scattered over three columns of four million rows, was such a one.

## Attempts to break it

[The search that found it](../deadly-requests.md) was run again after the fix.
That one query then peaked at 353 MiB, gave the same nearest row, and took 17 s where it had taken 18 s.

Someone else [killed a node with six keys and long vectors](scattered_reads_fill_memory.md). They also sent cold `kNN` and `ANN` queries to 300,000 vectors of 768 dimensions and 20,000 of 4,096. Alone, each was answered rightly.
Of four cold `kNN` queries at once over all the longer vectors, on 1 GiB, one or two got a 429 for their key's memory, where `f357e41` answered all four. On 2 GiB all four were answered.
With the exact scan's window cut to 40 KiB, the search crate's tests still gave the right answers.

Those 429s came of windows of 64 MiB and more, which passed the 32 MiB that a turn allows. [Windows now shrink with the node](small_nodes_pass_their_limit.md), and an exact scan keeps to its window within each step too.
Four cold `kNN` queries at once were then all answered, over both lengths of vector, on 1 GiB and on 256 MiB. A query whose key has used up its share is still refused, and does not wait.
