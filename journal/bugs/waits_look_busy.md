# Without a lease, a node that was half idle took itself for busy

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_node_that_waits_for_proofs_is_not_busy_while_its_thread_is_half_idle` in `crates/server/src/admission/delay.rs`, `a_busy_node_finds_a_rare_name` in `crates/freshet/tests/cluster/rare_names.rs`

## How it showed

With `--lease 0` and half of one thread in use, new namespaces had a recall of 0.79. That case now has 1.0.

## Cause

One reply from the bucket releases all the queries that wait for a proof, so they reach the threads in bursts and wait for each other. That wait was the measure of load. It [reduced the effort](busy_node.md), and made placement add replicas and nodes decline them.

## Fix

Load no longer affects the effort. Without a lease, the wait counts for at most 1 ms unless some search was waiting for three quarters of the last half second.

## Cost

Without a lease, placement notices an overload up to a second later.

## Attempts to break it

Nothing was tried beyond its script. Its script exits with 0 on a release build of `551b806`.
