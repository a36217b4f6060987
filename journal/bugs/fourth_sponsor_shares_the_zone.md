# With four sponsors, the loss of one zone needed an operator

- **Status:** fixed
- **Harm:** lost service
- **Found by:** an independent tester of storage
- **Test:** `no_number_of_sponsors_puts_two_into_the_nodes_own_zone_of_three` in `crates/cluster/src/freshness/tests.rs`

## How it showed

The zones had three nodes, one node and one indexer. Under `--sponsors 4`, the first zone was frozen, and its namespaces took no write.

## Cause

A fence needs all sponsors but one, and the count was filled whatever the risk, so two were in the node's own zone. By the same rule, a node that was lost with its only sponsor could not be fenced under `--sponsors 1`.

## Fix

Once other zones give a quorum, no second sponsor is taken from the node's own. `--sponsors 1` counts as 2. The test was not run without the fix, but the script was.

## Cost

A node may have fewer sponsors than were asked for.
