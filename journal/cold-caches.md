# The headline's last tenth: cold caches

## The problem
On 32 cores with only AVX2, the headline [took](tail-latency.md) 16 to 17 of them, where the first version took about 15. Only two functions had over 3% of the time.
So we looked at the instructions within the largest of the rest. Most of their samples were on the first load of some line of memory.

Unless it says otherwise, a figure is of a Zen 5 with `FRESHET_SIMD=avx2`, at a load of 50 to 300 on 32 cores, and of a build with link-time optimisation only within each crate.
**Two clusters side by side differed by about 5% there,** which is more than most changes gain.

## Where the time goes
Four nodes got half the headline's rates on 800,000 rows, and took 690 µs a query. The full data makes searching a larger part.
Call stacks were whole for under half of the samples, so shares within the network threads are scaled up from those. The least times are estimates: lines of memory at 4.5 ns, writes to sockets at 15 µs and reads at 4.

| Work | Share | µs | Least |
|---|--:|--:|--:|
| Searches on the medium lane | 22% | 150 | 70, with the next |
| Searches on the network threads | 16% | 110 | |
| Linux on the network threads: sockets, and waking threads | 15% | 105 | 70 |
| HTTP, keys, routing, links, roll calls, admission and timers | 22% | 150 | 20 |
| Parsing and binding queries and writes; rendering | 8% | 55 | 10 |
| Encoding and decoding messages between nodes | 3% | 20 | 3 |
| Records of requests, and metrics | 1% | 7 | 1 |
| Requests to the bucket, commits and the feed | 7% | 48 | |
| Indexing the tail, on owners and followers | 2% | 14 | |
| Audits of recall, which overdraw after a start | 4% | 25 | 15, their allowance |

No whole piece of work is needless. On the quiet machine a lease, which needs no roll calls, took as many cores as sponsors. A request passes through thousands of functions once each, between searches that empty the caches.

## Searches, each change by itself
Variants took turns query by query on the headline's mix, which took 205 µs. Two equal variants agreed to 0.1%. The last two lines are from profiles of nodes.

| Change | Gain |
|---|---|
| Asking for a block's entry before it is looked up | 2.7% of a search |
| The same for the pages of long dictionaries | 1.4% |
| The same for bitmaps, postings and their counts of references | 0.8% |
| Loading the tail's next window while one is scanned | 1.0% |
| Finding listed rows' clusters by counting bits, and not row by row | 1.0% |
| All five together, in another run | 3.7% |
| A hash table of blocks, for a sorted list with ranks | With the first line, look-ups fell from 1.1% of a node to 0.7% |
| Reading a thread's own time only past half of its limit | It had been 0.55% of a node |

Sifting from 512 matches and not 2,048 lost 2%, and so did scoring one nearest cluster first and not four. Measuring early in smaller segments, or listing up to 4,096 matches, gained about 1%. Those would change answers, and were left out.

## Compiler settings
**Two calls in five were indirect.** Under full RELRO, rustc calls other crates through the global offset table, and thin link-time optimisation leaves that: 375,000 sites in the release build.
`-Crelro-level=partial` makes them direct, and `-z now` gives the full RELRO back. Patching those calls in a built program saved 2% of the nodes' cores, and 3% of their samples, in one run side by side.
That is within the noise, but it costs nothing. `cargo install --git` reads no `.cargo/config.toml`, and so goes without.

Compiling the server and five other asynchronous crates for size took 6% more cores, in one pair. Fat link-time optimisation was not tried, since the thin build already takes ten minutes on the measuring machine.
The image and the wheel are [profile-guided](profile-guided.md), which once gained a tenth. The headline has never been measured with that.

## When a helper joins in
Raising the leader's threshold from 6 tasks' worth of work to 14 had saved 7%, so we tried 32. In three pairs the nodes' cores changed by -11%, +1% and +5%. We believed the first too soon.
It was kept for the result below, of which the other changes explain about half. It was not timed by itself on a quiet machine.

## On the quiet machine
Three release builds took turns at the whole headline, three times each. The last also has that day's changes to reading from disk. No answer was wrong.

| Build | p50; p99, ms | Cores of nodes and indexers |
|---|---|---|
| `db8f05e`, with a recall of 0.95 to 0.97 | 1.3; 158 and 1.2; 13.8 and 1.2; 8.3 | 15.1, 15.3, 14.5 |
| `78d26876`, before this page's changes | 4.5; 62 and 2.2; 6.3 and 2.3; 7.1 | 20.1, 16.4, 16.4 |
| With them | 2.7; 8.7 and 2.6; 7.2 and 2.5; 6.7 | 15.3, 14.7, 14.4 |

The host withheld 2.3 cores in the second row's first run. In two of the first version's runs, writes stalled and some were never sent.
So **a tenth of the cores is saved, for 0.3 ms at the median,** and we are level with the first version. The aims of 8 cores and 5 ms are missed.

| Queries a second, one run each | 5,000 | 10,000 | 15,000 | 25,000 | 30,000 | 35,000 |
|---|--:|--:|--:|--:|--:|--:|
| p50; p99, ms | 1.6; 5.4 | 2.1; 6.1 | 2.3; 6.1 | 3.3; 20 | 7.7; 49.7 | 26; missed |
| Refused | | | | 0.2% | none | 10.5% |
| Cores | 5.5 | 8.0 | 10.3 | 19.9 | 23.1 | 24.8 |

**30,000 were carried once, with no margin,** and the run at 25,000 refused some. Do not count on that rate.

## Our threads or Tokio's
Ours were to stay only if they saved a tenth. In a build that was not kept, a variable moved all connections and links to Tokio's workers, with brief searches inside their tasks. Two nodes got 7,000 to 8,000 queries a second, and a fifth as many writes.

| Our threshold; Tokio's workers | Ours: cores | p50; p99, ms | Tokio's: cores | p50; p99 |
|---|--:|--:|--:|--:|
| 14; 8 | 5.31 | 14; 81 | 4.19 | 1,606; 5,439 |
| 14; 16 | 3.57 | 7.2; 33 | 3.26 | 18; 67 |
| 32; 16 | 3.16 | 6.1; 30 | 3.09 | 13; 46 |

**Ours save no CPU, so they fail that test.** They stay all the same. On this overloaded machine they halve the median and cut p99 by a third or more, and p99 comes first.
The build on Tokio also had no priority for membership, no count of unread requests and no watch for hang-ups, which [overload](overload.md) and safety need. The two were not compared on a quiet machine.

## Search alone
`search --classes none,equal-10%,contains-1% --samples 100`, on a million rows of 128 dimensions, in ns a row. Recall was 0.999 or more.

| | No filter | 10% | 1% |
|---|--:|--:|--:|
| Required; aim | 1.4; 0.7 | 1.1; 0.55 | 0.45; 0.225 |
| AVX2, two runs | 0.51, 0.51 | 0.46, 0.42 | 0.21, 0.20 |
| AVX-512 | 0.44 | 0.38 | 0.18 |

The aims are met on this processor. The measuring machine is about three times slower, and was not timed. The mix, with its filters and tails, takes a little over twice [the vector stage's roofline](vector-stage.md#the-roofline) of 67 µs at best.

`benchmarks/real_rows.py`, with AVX-512, gave what it [did before](refinements.md#against-faiss-and-qdrant). The others are tuned to a recall of 0.96, and ours was 0.999 or more. Their times are given over ours.

| Rows | Filter | Freshet, µs | faiss | Qdrant Edge |
|---|---|--:|--:|--:|
| 30,000 x 768 | none | 177 | 1.4 | 1.1, from 0.8 to 1.3 |
| | 10% | 117 | 2.2 | 2.3 |
| | 1% | 55 | 2.1 | 1.4 |
| 100,000 x 384 | none | 220 | 1.7 | 2.2 |
| | 10% | 132 | 4.7 | 3.2 |
| | 1% | 61 | 4.2 | 1.9 |

We are level with the better of them in the first case, ahead in the other five, and twice as fast in two.
