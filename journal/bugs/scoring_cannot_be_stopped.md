# Some scores and prefixes kept a thread long after their client had gone

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `scoring_rows_counts_as_work_for_each_part_of_the_score` and `passing_over_the_lists_of_a_prefix_counts_as_work` in `crates/search/tests/search/many_rows.rs`

## How it showed

A score of 60 curves over eight million rows went on for 14 s after its client had hung up. Sixteen filters for an absent word and a prefix of four million words went on for 7 s. The machine was heavily loaded.

## Cause

Work is stopped only where it is counted. Scoring counted the postings that it decoded, and so nothing for filters or attributes.
For each word of a prefix, the search for a candidate passed over up to a whole segment's rows, which was not counted either.

## Fix

Both are counted. A word whose rows lie far apart is decoded without that search.

## Cost

A subtraction for each row that is scored.

## Attempts to break it

[The search that found it](../deadly-requests.md) was run again after the fix.

In [someone else's search](../deadly-requests.md), no scoring went on for 3 s after its clients had left.
