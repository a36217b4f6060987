# A query through a node that had just joined waited for that node's own sweep

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `no_query_waits_for_the_bucket_while_every_node_restarts_in_turn` in `testing/simulation/tests/scenarios/moves.rs`

## How it showed

The simulation's rolling restart met a query that waited for a read of the bucket, once the timing of its writes had shifted. Such a query should wait only for a call between peers.

## Cause

A node that has just joined sweeps, and so reads the heads of namespaces that others own. Its router took a namespace that was being opened for its own, though it knew the owner.

## Fix

A newcomer's router sends a request to its own node first only if that has finished opening the namespace.

## Cost

While a newcomer really is opening a namespace, a request for it may take one more call between peers.
