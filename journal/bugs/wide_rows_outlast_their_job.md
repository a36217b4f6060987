# Indexing wide rows took the square of their width, so that a fold could run out of time

- **Status:** fixed
- **Harm:** lost service
- **Found by:** CI, at a load of over 100
- **Test:** `no_write_at_the_limits_is_deadly_if_its_rows_are_wide` in `crates/freshet/tests/cluster/greedy/generated.rs`, and `seeking_finds_each_cell_and_leaves_only_the_later_ones_to_read` in `crates/search/src/row.rs`

## How it showed

One write of rows with 1,000 searchable attributes was not indexed within the test's ten minutes. The node's log shows that the fold ran out of
time twice, after 105 s and 210 s. The test took 330 to 455 s in other runs of CI.

## Cause

For each searchable attribute, the builder of text indexes read every row from its start. So did the builder of signatures, for each attribute that takes patterns.
658 rows of 1,000 attributes took some 330 million reads of a cell, which was about two thirds of the indexer's work. A job's time limit grows only with its bytes.

An indexer also runs its folds at a niceness of 10, and its large merges at 15. On a busy machine they get a small part of a core, so 40 s of work took minutes.

## Fix

Both builders keep their place in each row, as that of columns did, and the three share that code. They write the same bytes.
On a debug build, the indexer's CPU time for that write fell from 39.8 s to 12.8 s. The test and its limits are unchanged.

No test fails every time without the fix: the first needs a busy machine, and the second checks the new code alone.

## Cost

While it builds text indexes, a job holds 16 bytes for each row, where it held 4. It held as much for the columns just before.
A job that runs out of time still loses its work, and a machine that is busy enough can still starve an indexer.
