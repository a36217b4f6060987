# A deleted row's id outlasted the deadline, and a purge that said it was done

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_deleted_rows_id_goes_by_the_deadline_though_other_rows_keep_being_overwritten` and `a_purge_that_was_asked_for_is_done_only_once_the_id_has_gone_too` in `testing/simulation/tests/scenarios/thorough_purging.rs`

## How it showed

In a namespace larger than one merge, with about 50 overwrites a second, a deleted id was still in a segment after both. The case now passes.

## Cause

A merge kept all its tombstones while any older segment had any hidden row. With steady overwrites one always has.

## Fix

The owner looks each tombstone up in the older segments, and the merge keeps only those that it finds. A segment that loses its hidden rows passes their date on to the newer segments that have tombstones.
Those are rewritten at five eighths of `--purge-within` from that date, if no merge has taken them by then. A purge on request rewrites every segment that has tombstones, after the rows, and is done only then.

## Cost

A look-up on the owner for each tombstone of a merge and each older segment that has hidden rows. A segment with tombstones may be rewritten up to eight more times in each `--purge-within`.
The head has a new list, `tombstones_since`, and a job a new field. A tombstone that an earlier build left goes with the next purge of an older segment.

## Attempts to break it

Its script passes on a release build. The fix was read for split merges, merges side by side, rows that only the tail hides, checkpoints and copies, and no way was found for a row to come back.
Three random histories on 30,000 rows, with an indexer of 32 MiB, had about 800 writes with deletes, 65 purges, 45 kills of the node and 45 branches. After each kill and in each branch, all rows matched a plain map.
