# What an indexer's abandoned job had read stayed in memory beside the next job's

- **Status:** fixed
- **Harm:** crash or hang
- **Test:** `what_an_abandoned_job_has_read_does_not_wait_for_a_busy_thread` in `crates/storage/src/indexer/mod.rs`

## How it showed

It was found by reading, after an indexer of 1 GiB had come within 1% of its memory while it purged deleted rows on a machine that was starved of CPU.
**That this was the cause is not shown.** No logs were kept, and other runs of that purge peaked at under 0.4 GiB.

## Cause

A merge reads up to 128 MiB ahead, and each read waits for a thread to verify it. A job that was abandoned gave up its share of the memory at once,
but its reads stayed in the threads' queue until their turn came.

## Fix

The job keeps its reads, and only lends them to the queue.

## Cost

None that was measured.

## Attempts to break it

Someone else purged four million rows for five minutes on an indexer of 1 GiB that shared two busy cores. It peaked at 0.36 GiB. They found [another cause](job_outgrows_a_late_indexer.md), which took such an indexer to 0.99 GiB,
and which fits the first sighting better: there too, the node had opened the namespace before the indexer joined.
