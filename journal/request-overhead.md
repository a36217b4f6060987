# What a query costs apart from its search

## The problem
The headline was to take a fifth fewer cores than at `db8f05e`, and the search is only a third to a half of them. This page is about
the rest. **The target was missed:** almost everything tried here gained nothing, and the headline now costs more than it did.

## How it was measured
One build took from 3.5 to 5.5 cores on six virtual machines of the same kind, and on one of them its cost drifted by a third within
minutes. Running builds in turn could not show a gain of 5%. So [`side_by_side.sh`](../benchmarks/side_by_side.sh) runs two clusters over
the same seconds on one machine of 8 cores (AMD EPYC), each with a quarter of the headline: 5,000 queries and 1,000 batches a second,
for about 2 cores. Each figure below is the ratio of one such pair, for nodes and indexers together. No run had a miss or a wrong answer.
The whole headline was not run, and the two clusters disturb each other's latency.

| Against `db8f05e` | Cores | Query p99 |
|---|---|---|
| `d01e9e4`: the new stopping rule, row table, cache and messages; 9 pairs | 1.14-1.18 | 0.96-1.27 |
| `eb91cae` with small futures: also a faster search, and replicas; 12 pairs | 1.20-1.26 | 1.07-1.45, and one of 0.50 |
| The same after 40 s of warming up, not 3 (`WARM_UP_SECONDS=40`); 4 pairs | **1.14-1.18** | 1.00-1.26 |

Between half and two thirds of the first row's excess is in the search. That build finds more of the true neighbours (0.990 against 0.983 with no
filter), and locating a row in its block waited for memory once for each row. Field names in forwarded messages are about 1% of the profile.

In the second row, the busiest namespaces gain followers during the run, and those download their segments. Once that is over the cost is what it was before:
replicas take about as much as the faster search and the small futures gave. Followers fetch every new segment and apply every write, and the bucket gets
230 GETs a second against 130. A follower that exists only in case of a failure also answers the queries that reach its node. That saves no round trip, since
it must ask the owner, and puts a second copy of the data through the processor's caches. Forwarding those queries instead is the next thing to try.

## Where the time goes
`perf record -e cpu-clock` on the nodes and indexers of `db8f05e`, by symbol:

| Search, with its blocks | Waking threads | Other kernel, mostly TCP | Allocator | Tokio | HTTP | Router and links | Copying | JSON | The rest |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 31% | 17% | 12% | 10% | 5% | 3% | 3% | 3% | 2% | 14% |

Indexers are 5 to 6% of the whole. No function of ours outside the search reaches 1.2%. A thread sleeps between most events, so much of this is
probably cache misses on waking; the machines have no counters to confirm that.

## What was kept
**Small futures: 0.975-0.997 in 7 pairs** (`64d83c6`). A reader held 64 block maps by value, and each `async fn` that took one kept a copy of
its own. The future of a query had grown to 19 KB, and to 37 KB under a time limit, and was copied whole each time that it was wrapped or boxed. With the maps and the
search on the heap it is 2.3 KB, and a test keeps it under 4 KiB. I expected 6% or more.

## What lost
The switches for these are in `6a680e4`.

| Option | Cores | Why not |
|---|---|---|
| A stack of freed blocks for each thread, in front of mimalloc | **0.949-0.955** | See below |
| jemalloc with huge pages, preloaded | 0.95-0.96 of a thrifty mimalloc | A roomy mimalloc takes 0.92-0.94, with 1,250 MiB against 1,400 |
| mimalloc with pages of 16 KiB (`MI_ARENA_SLICE_SHIFT=14`) | 1.02-1.04 | |
| mimalloc's options for keeping and choosing pages | within 2% | |
| The program's code on huge pages | 1.03-1.07 | |
| 2 or 4 network threads, not 8 | 0.99-1.03 | |
| A thread sleeps for 100 µs before it waits for events, so that more gather | 4.1-5.6 cores against 3.5-5.5, in turn, at twice the rate | The sleep is itself a wake-up, and adds about 0.3 ms to the median |
| Merging sooner (one newer segment of half the size is enough) | 1.03, one pair | The nodes saved nothing, and the indexers did 44% more |
| Folding two to three times as often | 1.00 | It also makes more PUTs |
| Folding half as often, and merging later | 1.00-1.01 | |

The first row is a real gain. mimalloc hands out all of a page's free blocks before it reuses the one just freed, so most allocations touch a cold
line: its fast path, a dozen instructions, is 4% of the profile. But the stack is a global allocator of our own. It would be
`unsafe` code under everything, where we allow that only in kernels, byte casts and I/O, and the experiment leaks its stacks when a thread ends.
Making fewer allocations for each segment searched should gain the same safely.

Merging sooner for namespaces that are queried most was not built. A PUT costs as much as a third of a second of a core, and a merge makes several.

## Wrong guesses
- *A build without link-time optimisation will do for comparing with a release.* It takes about 12% more, which first made the regression look like 31%.
- *Two mimalloc options gave 8 to 10%.* So did an option that does nothing. These nodes had just under 2 GiB of cache, which makes the allocator
  [thrifty](memory.md#the-allocator) unless any `MIMALLOC_` variable is set. Thrift costs 7 to 8% here, and saves about 330 MiB on the largest node. The ratio to
  `db8f05e` and the gain from the stack are the same either way.

## Not tried
Profile-guided optimisation suits a profile this flat, but a plain `cargo build` would need a stored profile, which goes stale with each change.
Fat link-time optimisation was not timed.

## The full headline, on a quiet machine
`freshet bench headline --seconds 20 --seed 1 --keep DIR`, alternately at db8f05e and ed1cb9e. Runs two and three restarted on the first one's data.

| | Nodes' cores | p50 ms | p99 ms | Bucket GETs a second |
|---|---|---|---|---|
| db8f05e | 12.2, 12.5, 13.2 | 1.14, 1.15, 1.23 | 7.4, 7.1, 13.7 | 400, 365, 452 |
| ed1cb9e | 17.2, 17.7, 17.0 | 1.49, 1.57, 1.52 | 24.8, 1,442, 2,654 | 659, 1,012, 1,438 |

That is worse than the quarter-scale runs above, and **the cause has not been found**. Two things are known. Builds from before replicas already took 15-17 cores
([roles.md](roles.md#the-headline-on-a-quiet-machine)), so much of the CPU is not theirs. And they refused some queries after a restart, but kept a p99 under 20 ms.
One guess is that followers start to warm, up to 1 GiB at a time on each node, while the owners' own caches are still filling. The new cache's start is another.
We repeated the restart with the default of `steady_requests_per_second` patched to 10^9, so that only overload could add a follower. It still fell behind:
12,921 and 5,926 queries were missed, against 18,769 and 56 without the patch. The machine was busy with other work, so this shows only that followers kept for
failover are not the whole cause. Look next at how the cache fills after a restart. A long warm-up has not been tried at this scale.
