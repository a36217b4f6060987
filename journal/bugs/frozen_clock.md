# A node that was frozen with its clock answered from old state, with default settings

- **Status:** fixed
- **Harm:** wrong answer
- **Test:** `without_sponsors_each_query_waits_for_a_new_read_of_the_roster` in `crates/freshet/tests/cluster/freshness.rs`; `a_paused_process_wakes_without_a_proof_and_rejoins_as_another` in `testing/simulation/tests/membership/freshness.rs`

## How it showed

An owner's machine was stopped together with its clocks, as some hypervisors do. Another node took its namespace over and deleted a row. On waking,
the old owner returned that row over a thousand times in 0.17 s.

## Cause

The default lease of 1 s let a node answer for a second after a read of the roster, by its own clock. If all its clocks stood still, a node cannot tell
waking from never having slept. It must hear from someone after the query came, and no set of peers is always enough: the cluster must recover when all
its nodes die, and dead nodes look like frozen ones, which on waking would vouch for each other. Only the bucket will do.

## Fix

`--lease 0` is the default. The lease stays as a choice for operators who know that their clocks never stand still, and the documents say what it assumes.
The benchmarks, and the tests that are about the lease, name it. The case that first showed the bug passes with default settings.

## Cost

Each query waits for a round trip to the bucket, which all waiting queries share: a p50 of about 140 ms on a bucket of 100-200 ms, where it was 1 ms. A busy node reads the
roster up to 100 times a second, where it made five reads. Queries no longer ride out a stall of the bucket. `FreshetQueriesSlow` fires at 500 ms, and not at 150.

## Attempts to break it

Both nodes of a cluster, an owner and its follower, were frozen with their clocks while a new node took over and deleted a row. The queries that waited in their sockets were answered
without that row. A node of 2dae3d4 with a lease of 20 s slept through an upgrade and a delete, and then refused queries and writes. The original script passes on a release build.
