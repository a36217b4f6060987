# A cluster that was created with `--lease 0` ignored `--lease 1s`, silently and for ever

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_lease_is_refused_with_the_step_that_an_upgrade_needs` in `crates/freshet/tests/cluster/fencing.rs`, since [the lease has gone](../one-proof.md)

## How it showed

After a restart with `--lease 1s`, each query still waited for the bucket, and nothing said why. A long lease could not be shed either: in a cluster
that was created with 20 s and run at 0, a takeover took 27 s.

## Cause

The first node's setting was stored in the roster for good, and a process trusted the shorter of that and its own.

## Fix

Each member's line in the roster has its lease, and the swap that admits it raises the roster's to that. So every roster that shows a member, or its eviction,
makes a successor wait for long enough. The oldest member lowers the roster's lease again once it has known one version for a whole quarantine, by which time
every evicted member's has run out. A handover's successor refuses to prepare until its roster shows the owner's lease. The case that first showed the bug passes.

Storing at least 1 s in every new roster would have been shorter. It would have added 1.25 s to every takeover under the default, and mended no existing cluster.

## Cost

One more swap of the roster after the lease is turned off. Members and the `Prepare` message have a new field. One process with a long lease now lengthens every takeover while it is a member.

## Attempts to break it

The original script passes on a release build. Restarts with [changing leases](mixed_leases.md#attempts-to-break-it), which hand namespaces over, gave no stale answer.
