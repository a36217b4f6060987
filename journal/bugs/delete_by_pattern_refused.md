# A delete by a pattern got a 413 on a namespace larger than the memory for requests

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_write_by_a_pattern_tests_more_rows_than_fit_in_memory` in `crates/freshet/tests/cluster/large_rows.rs`, `a_write_tests_each_row_once_and_keeps_only_a_window_of_them` in `crates/search/tests/search/cold.rs`

## How it showed

On 350 MB of text and a node of 1 GiB, a query with a `Regex` found one row, and the same filter in `delete_by_filter` got a 413. The case now passes.

## Cause

A write is resolved afresh in every round of reads, so it kept every row that its filter had tested.

## Fix

The write keeps one bit for each row of a segment that it has tested, in `TestedRows`, and lets the rows go a window at a time. Segments never change, so the bits also serve the sequencer, which tests only what is newer.
By-filter writes stay serializable. The ids of the matches come from the index of ids when their rows would take more memory than that does.

## Cost

A bit for each row while the write lasts. A write still holds the parts of the indexes that it reads, and a patch the rows that it changes.

## Attempts to break it

Its script passes on a release build. 130 writes that each deleted by one `Regex` and patched by another affected exactly the right ids, beside 53 folds, 35 merges,
and a client that kept dropping an attribute and changing the options of the one that was tested.
