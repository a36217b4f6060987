# An orderly stop cut off a write that was still arriving

- **Status:** fixed
- **Harm:** broken promise
- **Test:** `a_stopping_node_waits_for_a_write_that_is_still_arriving` in `crates/freshet/tests/cluster/connections.rs`

## How it showed

A write of 4 MiB took 25 s to arrive. Its node got a SIGTERM, reset the connection and exited after 12 s of its two minutes. Nothing was applied. The case now passes.

## Cause

Closing the port waited 10 s for the last clients, however much of the time for stopping was left.

## Fix

It waits until 10 s past `--drain-limit`, which is 100 s after the signal by default. A stop must end, so a request that takes longer still is cut off, and the guide says so.

## Cost

One slow client can make a stop take that long.

## What failed

Nothing else was tried.

## Attempts to break it

Nothing was tried beyond that case.
On a release build from before these attempts, the case that first showed it passes.
