# A late or foreign path had the whole tail built again

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** independent testers of answers and of the limits, as `foreign_path_evicts_the_owner`, `foreign_path_outgrows_memory` and `late_path_outgrows_the_backlog`
- **Test:** `queries_by_another_namespaces_path_copy_no_tail` and `a_path_that_is_declared_over_one_large_entry_is_searched_replayed_and_indexed` in `crates/freshet/tests/cluster/greedy/multiplied.rs`, and `a_tail_that_lags_answers_alike_also_when_it_is_replayed_patched_and_indexed` in `crates/freshet/tests/cluster/late_paths.rs`

## How it showed

A query across namespaces used a path that only one of them declared. The other had just had an upload of 100,000 rows. The query took 3 to 15 s, and its node was evicted in 7 runs of 9. Four such queries took a node of 512 MiB to 835.

A path of the type `[]int` that was declared over a full backlog took a node of 1 GiB from 153 MiB to 923, and its indexer to 1,081.

## Cause

A snapshot under a later schema rebuilt each chunk with the derived values, and all its indexes. For a query that was done on the network thread, in each of its steps, and nobody was charged. A replay and a fold derived the same values, within forecasts that were made when the rows were written.

## Fix

A chunk keeps its rows as they were logged, and [lags](../../crates/search/src/tail/lagging.rs) as a segment does. Filters, sorts, scores, aggregates, groups and look-ups derive what they read, a row at a time, under the query's own meter.
[A fold](../../crates/search/src/segment/fold.rs) counts what it derives. Beyond half of its rows' size it stores no paths, and leaves them to a merge. [The options](../metered-memory.md) are on a page of their own.

## Cost

Until its fold, each query that uses a late path parses the tail's older rows, and a filter that uses it is tested row by row. A foreign path always costs that, as it does in segments. A fold that gives up has its segment rewritten once.
Other queries pay one comparison for each chunk. A chunk's size no longer counts values that were declared after it, which is also so for a segment.
