# Two jobs that kill indexers are never set aside for long

- **Status:** open
- **Harm:** crash or hang
- **Test:** `two_jobs_that_each_kill_indexers_are_tried_ever_more_seldom` in `crates/namespace/src/index/losses.rs`
- **Left:** If two namespaces each had a job that kills its indexer, each would take the other's kills for an outage, and go on killing one every 20 s. No such job is known.

## How it showed

By reading, and then in a test of the rule alone. It has not been seen on processes, since no deadly job is known. It breaks L1 and L15.

## Cause

A job's pause grows beyond 20 s only while indexers live without it, because [indexing must resume soon](set_aside_outlasts_fault.md) after they have died of something else.
To each namespace, the other's job is something else.

## What was considered

No fix was built. Lining the tries up in time fails on paper, once two pauses differ in length. Letting pauses grow without evidence would bring back the older bug, which needs no deadly job.
