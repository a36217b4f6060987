# Estimates that were only lucky ruled out rows of the answer

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `recall_holds_when_the_least_estimates_are_only_the_luckiest` and `fewer_than_one_answer_in_a_hundred_lacks_half_of_its_rows_among_near_copies` in `crates/vector/src/tests/crowded.rs`

## How it showed

It was found by [new kinds of data](../recall-on-new-data.md). Queries that lay far from 300,000 rows, and were stored among them, had a recall of 0.835 at top 10. That case now has 0.98.
Among near copies, 2.6% of the first 800 answers lacked half of their rows, where under 1% is promised. Before the fix, the two tests had 0.83, and 28 such answers in 2,000. They now have 0.99, and none.

## Cause

A search rules rows out against its least estimates so far, each raised by 2.3 deviations. Where rows are almost equally far, the tenth least of 300,000 estimates is four deviations
too low, and it gets worse with more rows. Near copies have one code, so a single lucky error fills the whole answer.

## Fix

Once the shortlist is measured, the search checks that the answer lies within the radius that it had assumed. If it does not, every row is scored once more against the measured distances, which are never too low.

## Cost

A query that needs the second pass scores its rows twice, and reads again those codes that it has let go of. In the counted costs, the wide queries score a quarter more rows and make 5.82 requests for 5.72. The others do no more work.

## What failed

A wider allowance against the answer's middle row was written first for the copies. They needed none once the second pass was there, so it was dropped.

## Attempts to break it

On a release build of `0adb3183`, 240 queries of 60,000 rows were compared with brute force. The rows lay on a sphere around the query or were near copies, a seventh were deleted, and the limits were 1, 10 and 200, with a filter in a quarter of the queries.
Recall was 0.997 or more in each case, and no answer had a repeated, deleted or unmatched row. How many of them took the second pass was not counted. By reading, there can be no third pass.
