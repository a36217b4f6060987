# Purges missed their deadline behind merges that could wait, and on small nodes

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_purge_does_not_wait_behind_merges_that_could_wait` and `a_node_with_few_places_sweeps_eight_namespaces_at_a_time` in `testing/simulation/tests/scenarios/thorough_purging.rs`; `a_slow_job_gives_way_to_an_urgent_one_but_not_for_ever` in `crates/storage/src/indexer/mod.rs`; `a_purge_has_a_place_of_its_own_among_the_merges` in `crates/namespace/src/owner/index/schedule/mod.rs`

## How it showed

Beside sixteen namespaces that wanted ordinary merges from an indexer with a slow link, a deleted row was still there after 93 s, against a deadline of 83 s. The case now passes.

## Cause

An indexer took merges in order of arrival. And a node with under 15 places gave its sweeps fewer than the eight that the deadline assumes.

## Fix

A merge that a purge waits for, or soon will, is marked as urgent and [goes first](../../crates/storage/src/indexer/job_queue.rs). A namespace may run one such merge beyond its five. An ordinary merge that holds a purge up for longer than its usual time limit is sent anew, as urgent.
A running merge gives way to a waiting purge once it has taken an eighth of the time to purge within (5 s to 7.5 minutes), and a second for every 6 MiB. Each time, that allowance doubles, so it is done in the end.
Sweeps have at least eight places of their own. Azure's uploads have [their own page](azure_parts_stay.md).

## Cost

Each ordinary merge may give way for 20 s. One that is sent anew loses its work, once. A small node may have up to seven more namespaces open. A job has a new field.
A slow merge that gives way loses its work. An owner allows a merge two more minutes for its wait, or 30 s if it is urgent, and so notices a hung one later.

## What failed

Ordering the line was not enough for the case that first showed it. One ordinary merge took over 30 s on that link, and held the memory all that time.
Nor was giving way: the waiting merges ran out of time together and were sent again, and the indexer was evicted a second later, with the purge in hand.

## Attempts to break it

Its script passes on a release build. By reading, a merge that gives way keeps its share of the indexer's memory until its computation has ended.
