# The node and the indexer of `freshet serve` counted as two sponsors

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of the core
- **Test:** `the_node_and_the_indexer_of_one_process_count_as_one_sponsor_and_not_for_each_other` in `crates/cluster/src/freshness/tests.rs`

## How it showed

Of `freshet serve` and two nodes, the first and one node were frozen. No namespace of either took a write until an operator fenced them.

## Cause

Sponsors were chosen among members, and that process is two. Its indexer also sponsored its own node.

## Fix

No two sponsors are in one process, and none is in the node's own. A record that an earlier build has made is replaced. The test was not run without the fix, but the script was.

## Cost

Beside `freshet serve` alone, a node has one sponsor, as in any cluster of two processes.
