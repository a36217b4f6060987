# When the bucket turns slow for every process, healthy ones are evicted or withdraw

- **Status:** fixed
- **Harm:** lost service
- **Test:** `nobody_is_evicted_when_the_bucket_turns_slow_for_them_all` in `testing/simulation/tests/scenarios/health.rs`; `a_process_does_not_withdraw_on_the_old_word_of_a_peer_that_it_no_longer_pings` in `crates/cluster/src/peers/self_check.rs`

## How it showed

Three nodes and an indexer ran on a bucket of 100-200 ms. Four times, for 15 s, every request took 400 to 1,000 ms more. In eight such runs of `f357e41`, on a busy machine, there were seven evictions and one withdrawal.
It also showed with a lease, and at `2dae3d4`. That breaks promise L12, by which no node gives way for trouble that all share. In the simulation, where no process lacks CPU, 30 such spells changed the roster 33 times.

## Cause

By reading, a process calls itself cut off after 800 ms without a reply from the bucket, and a peer whose own reply came sooner evicts it. When calls turn slow, that is a matter of luck.

A process withdraws after 3 s of being three times slower than any one peer, but believes a peer's figure for 5 s. After a change of the roster it may no longer ping that peer, whose figure is then from before the trouble.
The second test stages that. That withdrawal, and one in an earlier try, each came within 5 s of a change of the roster.

## Fix

A process evicts a peer that is cut off only once that peer has waited three times as long as the process's own latest answered read is old. A peer's delay to the bucket is believed for 2 s,
which is less than symptoms must last.

Both tests were expected failures, and now pass. In four more runs of the case, on a debug build and an overloaded machine, nobody was evicted and nobody withdrew.

## Cost

While the bucket takes a second for everybody, a node that has really lost it is evicted after about five seconds, where it was three. At the usual 100-200 ms the rule adds no wait.
A process can still turn unready for a moment: 23 of 3,555 probes in those runs found that.

## Attempts to break it

Someone else timed the loss of an owner among three real nodes, once each, on an overloaded machine. These are the seconds until a write was answered, before the fix and with it.

| The bucket takes | Killed | Paused | Cut off from the bucket | Only its replies cut | Cut off, with a lease |
|---|---|---|---|---|---|
| 100-200 ms | 1.4, 1.4 | 2.4, 2.1 | 2.7, 2.5 | 2.7, 2.6 | 3.0, 3.1 |
| 400-600 ms | 5.0, 4.7 | 5.6, 5.8 | 6.0, 6.9 | 5.4, 6.7 | 5.7, 6.7 |
| 700-1,200 ms | 8.4, 8.3 | 9.6, 9.1 | 9.8, 12.4 | 10.5, 12.5 | 9.3, 10.8 |

The owner was always evicted. The rule for withdrawing was only read.
