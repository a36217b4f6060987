# A node without a lease passed on stale answers from an owner that had one

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `a_lease_is_refused_with_the_step_that_an_upgrade_needs` in `crates/freshet/tests/cluster/fencing.rs`, since [the lease has gone](../one-proof.md)

## How it showed

An owner with `--lease 1s` and a router with `--lease 0` were frozen with their clocks, while a third node deleted a row. On waking, the router returned that row.
The status showed only the roster's lease, so nobody could see which nodes had one.

## Cause

Only the owner's setting counted, and a router proves nothing.

## Fix

A forwarded request and a follower's question say whether their sender trusts clocks. If it does not, a node that has a lease first waits for a read of the roster that
it sends then. It refuses during the overlap of a handover, which only its clock ends, and does not answer as a follower. The source of a copy always does so.
The proof comes before the request is run, so it covers every kind of answer, and its failure means that nothing was done.

The status and the log at start show each process's own lease. `--lease 1`, which meant a millisecond, is refused. The case that first showed the bug passes.

## Cost

In a cluster with both settings, a request from a node without a lease to one that has a lease waits for a round trip, even if it is a write, and such queries are not spread over
followers that have a lease. With a lease, a copy takes one round trip more. Attempts and questions have a new field.

## Attempts to break it

The original script passes on a release build. So does a run of 150 s in which nodes were stopped, killed and paused at random, and came back with leases of 0, 1 and 5 s: no answer was stale.
