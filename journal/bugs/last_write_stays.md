# Every namespace kept its last write in memory, until the node refused every tenant

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_namespace_does_not_keep_its_last_write_once_that_is_indexed` in `crates/freshet/tests/cluster/greedy/lasting.rs`

## How it showed

After one batch of 5,000 embeddings had gone into each of 40 namespaces, a node of 1 GiB was short of memory with nothing charged, and another
tenant's write got a 429. It now takes 80 such batches at a peak of 0.34 GiB.

## Cause

The sequencer keeps an entry's rows until the replica has them, and looked for that only at the next write or pause.

## Fix

The sequencer's copy is also freed after each commit.

## Cost

None.

## Attempts to break it

Its script passes on a release build. Nothing else was tried.
