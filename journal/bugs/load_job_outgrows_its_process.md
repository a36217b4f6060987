# A load's job took a node, or an indexer, past its memory

- **Status:** fixed
- **Harm:** crash or hang
- **Found by:** an independent tester of the limits and a reviewer of the design, as `load_job_falls_to_a_small_node` and `late_vector_outgrows_a_loads_job`
- **Test:** `a_node_builds_in_pieces_what_was_cut_for_an_indexer_that_has_gone` and `a_load_whose_last_part_declares_a_vector_and_a_path_fits_its_indexer` in `crates/freshet/tests/cluster/greedy/multiplied.rs`

## How it showed

An indexer of 8 GiB was restarted during a load. A node of 512 MiB built the waiting runs itself, and reached 724 MiB.
In another load, 100,000 small rows were followed by a part that declared a vector of 3,072 dimensions. That took an indexer of 1 GiB to 1,339 MiB. A last part that declared an array path gave 1,050.

## Cause

A run was cut for the indexers that there were, and then sent to whatever there was. The node's own indexer also took itself to have 512 MiB, whatever `--memory` was.
Each part was measured under the schema that it was bound to, and built under the last. So early rows got stand-ins and paths that nobody had counted.

## Fix

[Each job](../../crates/namespace/src/owner/load/build.rs) takes as many of its run's parts as fit the indexers of that moment, or the node if there are none. One that no longer fits when its turn comes is cut again.
The node's indexer has no more than the node's pool for requests. A run ends where the schema gains a vector, and [a fold leaves large paths to a merge](late_path_rebuilds_the_tail.md).

To have the job wait for an indexer was the first idea. But a smaller one may have come for good, and a lone node must finish too. Pieces need no waiting, and grow again as soon as the indexer is back.

## Cost

While its indexers are away, a load makes smaller segments, which count towards its 4,096 and are merged afterwards. So does any load on a node of under about 2 GiB that has no indexer.
