# A merge that was planned before a small indexer joined took all of that indexer's memory

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `a_merge_that_was_planned_before_a_small_indexer_joined_is_not_sent_to_it_whole` in `testing/simulation/tests/scenarios/regressions.rs`

## How it showed

It was found by reading, in search of why [an indexer of 1 GiB had once reached 1.00 GiB](abandoned_reads_stay.md). To show it, a node opened four million rows with no indexer, and the marker that goes
before a job was delayed by four seconds. An indexer of 1 GiB joined meanwhile. It reached 0.99 GiB, finished no merge in four minutes, and ran none of another tenant's folds. It was not killed in that time.

## Cause

An owner plans a job for the smallest indexer that it knows of, and with none for 5 GiB. It chooses the indexer later: after a marker, after judging tombstones, and again for each share and each attempt.
An indexer runs whatever merge it is sent, since some cannot be made to fit. So one that had joined in between, or had been evicted and come back, got a job that was planned for ten times its limit.

## Fix

A job remembers the limit that it was planned for. If the chosen indexer's is lower, and the job is over it, the job fails without being sent, and is planned again.

## Cost

A split merge can be begun again when a smaller indexer joins, and the shares that it had built are then wasted.

## Attempts to break it

The test fails without the fix. With it, the case above peaked at 0.36 GiB and at 0.33 GiB, and in the first of those runs 21 merges were done in 200 s.

Someone else read the fix. The planner goes by the smallest indexer, so a refused job is planned again to fit, and no refusal can repeat for good. On real processes, 60,000 rows with two long vectors were indexed
while indexers of 1 and 4 GiB joined and one was killed. The refusal itself did not show in the logs.

The refusal was later made to happen 14 times in the simulation, in twelve runs in which a small indexer left and joined once or twelve times. In each the namespace was then indexed and purged, and its rows were right.
