# On a full machine a large write was never indexed, and the namespace refused all writes

- **Status:** fixed
- **Harm:** lost service
- **Test:** `no_thread_of_an_indexer_waits_for_idle_cores` in `crates/freshet/tests/cluster/collection.rs`

## How it showed

A node and an indexer shared two cores with two busy programs. Two writes of 40,000 vectors were still not indexed after 420 s. The case now passes.

## Cause

The indexer's pool for large builds ran under `SCHED_IDLE`. It was meant for large merges, but large folds use it too.

## Fix

Commit `f80d2ad` is undone. The pool only lowers its priority, like the rest of the indexer. Large merges are included, since purges depend on them.

## Cost

Where a node and an indexer share a machine, a large merge again delays queries. [The experiment](../headline-gap.md) that led to `f80d2ad` has the latencies with and without it. They were not measured again.
