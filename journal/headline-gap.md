# Where the headline's CPU and its slowest queries go

## The problem
After the network threads and the new stopping rule, the headline still takes more cores than `db8f05e` did. It also has a worse p99.
This page has the first profile, and then [what was tried](#what-was-tried).

## The first profile
`freshet bench headline --seed 1 --seconds 15` ran on an idle 32-core virtual machine, with `--binary` for `db8f05e`. Twelve seconds into the load,
`perf record -e cpu-clock -F 1999 -g -p <the four nodes> -- sleep 4` took the profile, and `perf stat` the counts. Samples are grouped by their own symbol.

The order was new, old, new with huge pages, new. **The new build (e9ef91f) had no link-time optimisation and the old one had,** and neither was
profile-guided. So the rows for code that crosses crates overstate the gap. Use the scorecard for its size, and this table for its place.

| Cores, over four nodes | `db8f05e` | New | New, again | `MIMALLOC_ALLOW_THP=1` |
|---|--:|--:|--:|--:|
| Vector kernels | 1.00 | 1.50 | 1.46 | 1.36 |
| The rest of vector search: the walk, shortlist and re-ranking | 0.57 | 0.90 | 0.92 | 0.84 |
| Filters, keys and rows | 1.03 | 1.13 | 1.09 | 0.99 |
| The reader and the cache | 0.30 | 0.40 | 0.42 | 0.37 |
| Our other crates, mostly the server | 0.56 | 0.86 | 0.87 | 0.85 |
| The allocator | 0.60 | 0.80 | 0.79 | 0.71 |
| Libraries | 1.30 | 1.59 | 1.57 | 1.56 |
| Linux | 2.01 | 2.01 | 2.03 | 1.99 |
| All samples | 7.37 | 9.19 | 9.14 | 8.66 |
| Cores that the benchmark reports | 12.0 | 14.5 | 14.4 | 13.8 |
| Query p50; p99; p99.9, in ms | 0.78; 4.4; 10.1 | 0.99; 6.7; 15.6 | 0.96; 5.0; 13.2 | 1.06; 7.2; 14.8 |
| Context switches; page faults, in 4 s | 145,000; 3,900 | 120,000; 72,000 | 118,000; 133,000 | 121,000; 70,000 |
| Lowest recall in the hot namespace; in the others (200 samples a class) | 0.959; 0.975 | 0.947; 0.981 | 0.952; 0.984 | 0.960; 0.985 |

## What it shows
- **Vector search is nearly half of the gap,** and includes the audits, at about 0.28 cores. The small namespaces get 0.98 for a target of 0.95, because of
  [the floor on effort](recall-audits.md#what-it-holds). The hot one is at its target. The floor [has since been lowered](recall-tuning.md#the-floor).
- **The network threads saved a sixth of the context switches, and no time in Linux.** We had expected the saving there.
- **Huge pages were worth about 5% of the CPU** in their one run, and did nothing for p99. The page faults stayed, so small pages are not their only cause.
  They take 1.6% of the samples.
- The rest is spread thinly. Outside the kernels, no function has over 4%.

That run of huge pages was flawed: see below.

## What was tried
The harness is `probe.sh` in `c229eb4`, which also has each design behind a variable. It prints how long tasks and searches wait, and the time that each kind of thread
spends waiting for a core. "Side by side" means two clusters at once on one busy machine, which compares CPU to about 2% and says little about p99.

### Huge pages: kept
`MIMALLOC_ALLOW_THP=1` is not the allocator's default, which is 2. At 1 it splits a huge page whenever it frees part of one. That is why the page faults stayed, and why we saw half of the gain.

| Side by side, at 0.3 of the headline | Cores | Peak MiB |
|---|--:|--:|
| Small pages | 4.16 | 1,445 |
| Small pages, and memory never returned | 4.11 | 1,674 |
| **Huge pages, as in `db8f05e`** | **3.75** | 1,643 |
| In another run: small pages; jemalloc; tcmalloc | 4.39; 4.57; 4.77 | 1,663; 1,776; 1,224 |

So the cost is in translating addresses, and not in the faults. Nodes had given up huge pages because [a first touch can stall a thread](memory.md#huge-pages). I tried to have both, by
giving the network threads an arena of small pages. Allocations of 128 bytes then failed in an arena that was nearly empty, and the node aborted. The cause was not found, and an allocator that can do that
is not worth a few milliseconds. The stalls are therefore still possible. Network threads took 0.8% of a node's page faults, and the fills nearly all the rest.

### The machine is full whenever a large merge runs
On a quiet 32-core machine, a client saw a p99 of 22-41 ms while the nodes' own routers saw 5-21. The load generator itself was 9-18 ms late at p99, against 1-3 ms with `db8f05e`.
I blamed the network threads' short time slices, and was wrong. In those runs the indexers took 3-7 cores on average and all 32 in bursts, for the merges that follow a load. Linux then finds no idle
core for a thread that wakes, and queues it behind a search, whatever the indexer's niceness. Each row below is one run of 10 s. The host was busy in some, so they are in the order of their waits for it.

| Indexer | Helpers | Time slice | Waits for the host, s | Client's p99, ms | Generator's lateness, ms | Median wait of a search, µs |
|---|---|---|--:|--:|--:|--:|
| Idle cores only | Eager | Usual | 0.4 | 9.6 | 2.6 | 83 |
| Nice | One search may wait | Short | 1.4 | 17.4 | 7.0 | 166 |
| Idle cores only | Eager | Short | 12, with the next | **8.2** | 2.5 | 83 |
| Nice | Eager | Usual | | 26.4 | 9.3 | 166 |
| Idle cores only | One search may wait | Usual | 51, with the next | 21.0 | 7.9 | 332 |
| `db8f05e` | | | | 8.1 | 1.9 | |

Both changes were kept, though only together did they give a good run. On eight machines of 8 cores, where merges are small, neither made a difference that the noise did not swamp (p99 of 1.6-22 ms for every design).
Only the pool for large merges runs on idle cores, where the experiment put the whole indexer. Folds must go on when the machine is full, or writes would be refused.

### Eager helpers: kept, one at a time
A search used to wait for each that was running. One search in ten takes over a millisecond, so now it wakes a helper. That costs about 4,500 more wake-ups a second.
Waking several helpers at once, without waiting for the first to arrive, cost 1-5% more CPU in three pairs side by side. The median fell by 3-5% and p99 went both ways, so it was dropped.

### Fewer allocations: kept
A filtered query on a small namespace makes 56, where it made 81. The allocator is still 7% of the profile, since its cost is a cache miss for each block that it hands out.

## What is left
Side by side at half the headline, at `1055f5a`, in samples of a millisecond over ten seconds:

| | `db8f05e` | `1055f5a` |
|---|--:|--:|
| Search, with audits in the new build | 15,800 | 19,200 |
| Linux | 11,900 | 16,400 |
| The server | 2,200 | 3,700 |
| The allocator | 4,400 | 4,500 |
| All | 46,500 | 59,000 |
| Context switches | 227,000 | 325,000 |

- **Wake-ups.** Three in ten are of Tokio's threads, which the first version shared with queries and so seldom had to wake. One in ten is the watchdog's. Handing a search to a helper is one more for most queries.
- **Search** gives a recall of 0.98 in most namespaces, where the first version gave 0.96. That margin is [what holds recall](recall-audits.md) on queries that have not been audited yet.
- **Followers** download every segment a second time: 12-18 KB for each query, against 7-12.
- **The slowest searches** have an `In` list of 128 values, whose postings and bitmaps are a third of their time. A byte for each row, in columns of few values, would replace those by a look-up. It was not built.

## On the quiet machine
[The scorecard](scorecard.md#the-scorecard) of `9abf4da` has a p99 of 5.4, 5.8 and 7.8 ms against 18.2, 7.4 and 7.9, on 13.5, 14.3 and 14.4 cores against 14.1, 12.5 and 12.9. Only the second pair had a quiet host.

In both builds, the nodes' cores rise with the indexers'. At `1055f5a`, a run in which the indexers took 1.6 cores had 12.6 and a p99 of 4.8 ms, and one in which they took 2.9 had 15.4 and 12.8 ms. Probably the hot namespace's
last large merge after the load falls inside some runs, and leaves it with more segments meanwhile. That was not confirmed. Counting its segments in each second would show it.

Merges on idle cores have a risk. On a machine that stays full they wait, segments pile up, and queries cost more still. The third run's rolling restart, on an overloaded host, may have been that.
