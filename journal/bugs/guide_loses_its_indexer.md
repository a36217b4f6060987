# The operations guide's first commands could start a cluster with no indexer

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `test_the_operations_guide_starts_a_cluster_and_watches_it` in `tests/docs/test_docs.py`

## How it showed

The guide's commands were pasted into a shell, with the emulator for a bucket. The indexer exited with `there is no cluster at s3://my-bucket/freshet`, and the node then reported that it was ready.
That breaks promise T8. The guide's test ran the same commands and passed, since it did not look for the indexer.

## Cause

The guide started the node and the indexer at the same moment, but only the node may create the cluster.

## Fix

The guide waits for the node before it starts the indexer, and then for the indexer. The test now delays the node by two seconds, and requires the indexer in the status.
It failed three times of three with the old commands, and passed three times with the new ones.

## Cost

None.

## Attempts to break it

None by anybody else.
