# When the bucket turns slow for every process, healthy ones are evicted or withdraw

- **Status:** open
- **Harm:** lost service
- **Test:** `nobody_is_evicted_when_the_bucket_turns_slow_for_them_all` in `testing/simulation/tests/scenarios/health.rs`; `a_process_does_not_withdraw_on_the_old_word_of_a_peer_that_it_no_longer_pings` in `crates/cluster/src/self_check.rs`
- **Left:** If the bucket suddenly takes around a second for everybody, a healthy process can be evicted and rejoin, or withdraw for 30 s or more. Its namespaces move, and writes that it held can get a 503. `nobody_is_evicted_when_the_bucket_turns_slow_for_them_all` and `a_process_does_not_withdraw_on_the_old_word_of_a_peer_that_it_no_longer_pings` are expected to fail.

## How it showed

Three nodes and an indexer ran on a bucket of 100-200 ms. Four times, for 15 s, every request took 400 to 1,000 ms more. In eight such runs of `f357e41`, on a busy machine, there were seven evictions and one withdrawal.
It also showed with a lease, and at `2dae3d4`. That breaks promise L12, by which no node gives way for trouble that all share. In the simulation, where no process lacks CPU, 30 such spells changed the roster 33 times.

## Cause

By reading, a process calls itself cut off after 800 ms without a reply from the bucket, and a peer whose own reply came sooner evicts it. When calls turn slow, that is a matter of luck.

A process withdraws after 3 s of being three times slower than any one peer, but believes a peer's figure for 5 s. After a change of the roster it may no longer ping that peer, whose figure is then from before the trouble.
The second test stages that. That withdrawal, and one in an earlier try, each came within 5 s of a change of the roster.

## Fix

None was tried. A longer wait before evicting would delay the takeover from a node that really has lost the bucket. A withdrawal could count only figures that were heard after its symptoms began.
