# Benchmarks: cold namespaces, failures and scale

This page is history: "now" means the commit named, or `998813d` at the latest. The present figures are in [docs/performance.md](../docs/performance.md).

Measured on virtual machines (AMD EPYC, 4 GiB a core), with the emulated bucket at 100-200 ms and 95 MiB/s a connection, and every answer
checked. **No answer was wrong in any run.** Unless it says otherwise, one 8-core machine ran the nodes, indexers, emulator and generator together.
A figure is one run, on commits between f5fe518 and 40d187e; where there were repeats, all are given. [How to read them](../benchmarks/README.md).

These figures are from before [replicas](../docs/operating/replicas.md). Failover, rolling restarts, a hot namespace and uneven traffic were [measured again](spreading.md#measured) with them.

| | Target | Measured | |
|---|---|---|---|
| [First query, small](#first-queries) | 2 round trips, p50 400 ms | 2; 352-356 ms | met |
| First query, a million rows | 4 round trips, p50 800 ms, p99 1.2 s | 4; **819-844 ms**; slowest 967 ms | **p50 missed** |
| First query after a crash, mixed sizes | p50 650 ms, p99 1.2 s | 496 ms; 606-721 ms | met |
| [Kill, pause, cut off](#failover) | queries in 3 s, writes in 3.5 s, none failed, others' p99 150 ms | at worst 2.35 s, 2.64 s, none, 133 ms | met at a quarter of the rates; **missed if caches are too small** |
| [Join, stop, rolling restart](#handover) | none failed, p99 150 ms | none; queries 9-123 ms; writes 244-737 ms | met for queries, at a quarter of the rates |
| [Bucket away for 30 s](#outage) | retryable refusals, back in 5 s, no evictions | 503s only; 0.13 s; none | met at a quarter of the rates |
| [60,000 namespaces](#many-namespaces) | cost follows the active set | start in 0.95 s; 520-685 MiB a node | met, but for a sweep after a crash |
| [100 million rows](#one-large-namespace) | loads with indexers of 8 GiB; 1,000 queries a second at p99 50 ms | loaded, in 4.1 GiB; 257 a second with rows in the bucket | loading met; **queries missed**, and met at 10 million |
| [64 processes; 256 simulated](#many-nodes) | join in 15 s, repair in 10 s | 4.9 s and 1.9 s; 2.9 s and 2.9 s | met |
| [4 to 32 machines](#separate-machines) | 85% of linear | 93%, 93%, 86% | met, narrowly |
| One machine destroyed at peak | every promise kept | no wrong answer; **2-15% of queries refused** | promises kept, with refusals |

## First queries
| `freshet bench ...` | Queries | p50 ms | p99 or slowest, ms | |
|---|--:|--:|--:|---|
| `cold-small` | 200 | 352, 356 | 418, 418 | [plot](plots/cold-small.svg) |
| `cold-small --dimensions 768` | 200 | 369 | 446 | |
| `cold-large` | 32 | 819, 844 | 909, 967 | [plot](plots/cold-large.svg) |
| `cold-large --dimensions 768 --namespaces 1 --rows 1000000` | 8 | 836 | 885 | |
| `cold-mix` | 1,000 | 496, 496 | 606, 721 | [plot](plots/cold-mix.svg) |

The miss: three of the four round trips are many reads at once, and wait for the slowest, which takes nearly 200 ms. That is 750 ms before
transfer and computing. [The rounds, one by one](cold-opens.md). The emulator added no stragglers in these runs.

## Failover
The headline's data and **a quarter of its rates**, which is what eight cores carry. The next two sections use the same `LOAD`.

    LOAD='--query-rate 5000 --write-rate 1000 --warm-up 20'
    freshet bench failover $LOAD --node-flags "--cache-memory 6GiB"

| The hot namespace's owner is | No query answered for, s | No write for, s | Queries failed through survivors | Survivors' own p99, ms | |
|---|--:|--:|--:|--:|---|
| killed | 1.64, 1.65 | 1.85, 1.81 | 0 | 39, 31 | [plot](plots/failover-kill.svg) |
| paused | 2.32, 2.35 | 2.47, 2.53 | 0 | 78, 133 | [plot](plots/failover-pause.svg) |
| cut off from the bucket | 1.60, 1.75 | 2.64, 2.57 | 0 | 84, 87 | [plot](plots/failover-cut.svg) |
| killed, **with 2 GiB of memory cache and 1 GiB of disk a node** | **7.31** | **6.24** | **25,032** | miss | |

The last row is the command without `--node-flags` on a 32 GB machine. The successor cannot hold the hot namespace beside its own, so it never
gets warm. An earlier kill with 6 GiB, only 8 s into its load, refused 428 queries; probably the successor was not yet warm.

Writes that were with the victim, or sent to it before its eviction, get a 503 with an unknown outcome: 0.2 to 1.3 seconds' worth. The generator sends
no idempotency key, so the router may not resend them.

## Handover
    freshet bench handover $LOAD --node-flags "--cache-memory 6GiB"

| | Failed requests | Query p99 ms | Write p99 ms (245 in calm) | |
|---|--:|--:|--:|---|
| Join | 0 | 18, 9 | 496, 244 | [plot](plots/handover-join.svg) |
| Graceful stop, which takes 4.2 s | 0 | 24, 15 | 582, 442 | [plot](plots/handover-stop.svg) |
| Rolling restart of four nodes, in 40 s | 0 | 123, 98, 80, 78 | 737, 614, 623, 606 | [plot](plots/handover-rolling-restart.svg) |

A moving namespace's queries are held for one round trip, so the hot one alone had a p99 of 58-215 ms over a rolling restart.
[What it took to get there](handover.md).

## Outage
    freshet bench outage $LOAD --node-flags "--cache-memory 6GiB"

Every request that was not answered got a 503, and none timed out. Of the writes, 1,244 were in flight and were told that their outcome was unknown.
Service was full 0.13 s after the bucket's return, and the roster was not written at all ([plot](plots/outage.svg)).

## Skew
`freshet bench skew` overloads one node of four. Without shedding it refuses 26% of queries for as long as the load lasts. With it, refusals end
in the first half minute, and p99 is then 3-9 ms. [Followers](../docs/operating/replicas.md) have since replaced that [shedding](shedding.md). With them, 15% are refused in the first
half minute and none afterwards, when p99 is 16 ms.

## Many namespaces
`freshet bench many-namespaces` loads 60,000, kills and wipes the four nodes, and sends 5,000 queries a second to a window of 3,000 that moves on by 50 a second.

| | 60 s | `--seconds 180` |
|---|--:|--:|
| Start, with all of them in the bucket | 0.95 s | 0.95 s |
| Namespaces that passed through the window | 6,000 | 12,000 |
| Peak memory of a node | 520 MiB | 685 MiB |
| Query p50 / p99, cold opens included ([plot](plots/many-namespaces.svg)) | 0.4 / 328 ms | 0.4 / 266 ms |
| GETs and PUTs a second under load | 716, 580 | 697, 586 |
| GETs, PUTs and listings a second once idle | 30, 0.1, 2.5 | 89, 56, 15 |

Memory follows what was used in the last 15 minutes: about 110 KiB for each further namespace, its few rows included, up to `--max-open-namespaces`.
The idle cluster should make only its 30 roster reads a second. The rest is the sweep: the nodes died just after loading, with chores pending, and
each such namespace is opened and listed once, about 15 a second. That follows what was being *written* at the crash, and here that was nearly everything.

## One large namespace
    freshet bench large-namespace --indexer-flags "--memory 8GiB" --node-flags "--cache-memory 20GiB --backlog-limit 1GiB"

Rows of 64 `f16` dimensions, with 10,000 rows a second coming in, a bucket at 100-200 ms, and one node of 8 cores and 32 GiB. One run of each.
The two smaller sizes had the whole cluster on that machine, with a cache of 8 GiB. The largest had six indexers and the bucket on others.
*Away* filters exclude everything around the query; *near* ones are the other 14 classes.

| [Plot](plots/large-namespace.svg) | 1 million | 10 million | 100 million |
|---|--:|--:|--:|
| Rows loaded and indexed a second | 150,000 | 128,000 | 112,000 |
| Where the rows were | memory | memory | **the bucket** |
| Near filters: ms on a search thread, for each query | 0.45 | 1.95 | 18 (at 200 a second) |
| Away filters, at 20 a second: the same | 3.9 | 13 | 114 |
| Near filters at 1,000 a second: p99 | 8.6 ms | 7.4 ms | **257 a second answered** |
| All filters at 1,000 a second: p99 | 5.3 ms | 24 ms | not run |
| Lowest recall of any class | 0.942 | 0.962 | 0.975 |

Search times include the generator's 100 freshness probes a second, which weigh more the lower the rate. The 18 ms was read from the node's
metrics during a run that was stopped before its report, and the plot joins these separate runs. No answer was wrong.
While 100 million rows loaded, no indexer took more than 4.1 GiB. An indexer given 2 GiB peaked at 1.7 GiB on 1.5 million rows of 768 dimensions.

**The target for 100 million rows is missed.** They take 33 GB, which fitted neither the node's memory nor its disk, so every query read its rows from the
bucket. That is not the only cause: at this cost, 1,000 queries a second need more than 8 cores. [The journal](large-namespaces.md) says what still grows.

## Many nodes
`freshet bench many-nodes` started 64 nodes in 4.9 and 4.4 s. With 16 killed at once under 4,000 queries a second, their namespaces answered after 1.8 s and took
writes after 1.9 s, and no query failed ([plot](plots/many-nodes.svg)). In the simulation 256 join in 2.85 s, and 2.91 s after 64 lose power every namespace has answered:

    cargo test -p freshet-simulation --test scenarios 256 -- --nocapture

## Separate machines
Each node had a 2-core machine. The emulator, one indexer and each of 1 to 8 generators had 8 cores. The network was tunnelled in software, and the tunnel and the
kernel took about two thirds of a node's CPU, so **these figures show growth, not what a core can do**. Machines also varied in speed.

    freshet node --create-cluster --cache-memory 4GiB --cache-disk 4GiB ...
    freshet bench headline --urls URLS --api-key KEY --seed 7 --keep DIR --shard I/N --start-at TIME \
        --zipf 0 --query-rate RATE --write-rate 400 --warm-up 3 --seconds 15
    freshet bench merge shard-*/report.json

![Throughput against machines](plots/machines.svg)

| Nodes | Spread evenly: queries a second | p99 ms | Of linear | Next rate, missed | `--zipf 1`: queries a second | To the hottest |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 14,000 | 36 | | 15,000 | 7,500 | 1,000 |
| 8 | 26,000 | 76 | 93% | 28,000 | 9,000 | 1,200 |
| 16 | 52,000 | 125 | 93% | 56,000 | 12,000 (no more tried) | 1,600 |
| 32 | 96,000 | 114 | 86% | 104,000 | 12,000 | 1,600 |

These are the highest rates met for 15 s, not rates to run at. Steps were 7-8% apart. Single steps also missed below them: 22,000 on 8 nodes when spread evenly, and under Zipf's
law 4,500 and 7,500 on 4, 9,000 on 8, and 10,500 on 16, each met in another run or at a higher rate. Some loss is expected: three requests in four are forwarded among 4 nodes, and 31 in 32 among 32.

**The hottest namespace caps the cluster** once it fills one machine. Here that is 1,600 queries a second on a million rows, so under Zipf's law, which gives it 13%,
nothing is gained past 12,000 a second. Only a larger machine raises that.

### A machine destroyed
The hot namespace's owner was destroyed with its disk, and no connection was closed. Generators sent only to the other nodes. Later runs went on checking against the same record of writes.

| Nodes | Queries a second | Of peak | Wrong answers | Slowest query answered | Slowest write | Queries refused (429) |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 9,000 | 64% | 0 | 5.4 s | 2.8 s | 15% of 30 s |
| 8 | 18,000 | 69% | 0 | 3.4 s | 2.9 s | 3.3% of 30 s |
| 16 | 52,000 | 100% | 0 | 3.5 s | 2.2 s | 3.9% of 30 s |
| 32 | 96,000 | 100% | 0 | 3.4 s | 2.5 s | 2.3% of 30 s |
| 15 | 32,000 | 62% | 0 | 2.3 s | 1.6 s | 0.5% of 35 s |
| 31 ([plot](plots/machine-destroyed.svg)) | 64,000 | 67% | 0 | 2.3 s | 1.5 s | 0.6% of 35 s |

About a second's worth of writes got a 503 with an unknown outcome each time. **The refusals are a miss.** At peak there is no room for a lost machine's work, and some
queries were being refused before the fault. In the last two rows the takeover itself refused nothing; refusals began 3-10 s later and lasted 8-15 s. The likely cause, not
confirmed, is warming: new owners and their likely successors fetch hundreds of megabytes, and nothing slows that when the node's cores are full.
