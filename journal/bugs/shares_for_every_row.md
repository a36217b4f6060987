# One huge row split the merge for a first text index into a job for each of its neighbours

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_first_text_index_takes_no_job_for_each_row_in_the_block_of_a_huge_one` in `crates/search/tests/search/memory.rs`

## How it showed

It came with the fix to [distinct_words_outgrow_a_fold](distinct_words_outgrow_a_fold.md). At `f0e6a48`, seed 532002856 of the simulation ended with "stuck: `aa` is not indexed".
The namespace had 154 rows, and had been given one of 1.2 MB. In the last 45 s its indexers built over 60 segments, and the owner published none. No job failed.

## Cause

A share that builds a missing text index is charged for the whole of each block that it reads, and a share that is too large is halved.
A huge row has small ones in its block, and a share with any of them is charged for the huge one too. So halving gained nothing, and went on until each share had a single piece.
Every one of those jobs read the huge block, and a merge publishes nothing until its last share is built.

## Fix

A share is halved only if it takes over a fifth of the limit more than its heaviest piece would alone. Shares without such a piece are halved as before.

## Cost

A share with a piece that nearly fills a job, or overfills it, may be forecast up to a fifth of the limit above that piece.

## Attempts to break it

The test's 201 rows were split into 101 shares without the fix, and it allows 12.
With counts printed, the seed showed seven shares halved into 58.
With the fix switched on only for the merge that began after the faults, that one kept its seven, and the seed passed. It also passes with the fix on throughout.

Someone else then made 2,000 rows searchable on real processes, with an indexer of 1 GiB. Eight of them had 8 MB of punctuation, or in a second namespace a million different words.
The indexes were built in 6 s and 15 s, the indexer peaked at 0.18 GiB, and a search counted the right rows.
