# Benchmarks: the main job, in the first two versions

This page is history: "now" means the commit named, or `998813d` at the latest. The present figures are in [docs/performance.md](../docs/performance.md).

Figures are from real processes with the bucket emulator at 100-200 ms, under open-loop load, with every answer checked. The exceptions
are marked "search alone" or "simulated"; the trade-offs of codes, clustering and a large tail are of search alone too.
**No answer was wrong in any run.** [benchmarks/README.md](../benchmarks/README.md) describes each command and how to read it.
Nothing here ran on Amazon S3.

This page is the main job. See also [recall, memory and space](benchmarks-index.md),
[cold namespaces, failures and scale](benchmarks-scale.md), [LanceDB](benchmarks-lancedb.md) and [capacity](reference-deployment.md).

Two machines were used, each with 32 hardware threads, which is what "cores" means below. **X** is an Intel Xeon that also had
six to twelve cores of other work; **E** is an AMD EPYC that ran nothing else, and is slower at this. Figures on X are
single runs at `42a624c` unless they say otherwise.

## Data larger than memory

    freshet bench beyond-memory --scale 0.5 --memory-share 0.1 --seconds 10 --warm-up 2 --seed 1

A million rows of 768 dimensions with 1 KB of text each (4.4 GB), in 24 namespaces, during ingestion. One node has memory for a tenth of that, and a
cache disk that does 63,000-100,000 reads a second. The two builds ran alternately on a quiet machine, three times each.

| | First version | Now | Target |
|---|---|---|---|
| Highest rate, queries a second | 272-300 | 2,085-2,311 | |
| At half the drive's limit: p99 | 260-3,441 ms (two runs were overloaded) | 10.6-12.9 ms | 50 ms |
| CPU for each query, the writes' included | 13-19 ms | 1.46-1.67 ms | 1 ms: **missed** |
| Read for each query | 4.0-5.5 MB | 187-190 KB | 150 KB: **missed** |
| Lowest recall | 0.968 | 0.977 | 0.92 |
| Peak memory, with a cache of 415 MiB | 867-962 MiB | 1,270-1,369 MiB | |

The journal has the causes, and the runs with [less memory](cache-disk.md#measured) and [a small disk](residency.md).

## The headline has become slower

    freshet bench headline --seconds 20 --seed 1 --keep DIR

The first version and the present one ran alternately on a quiet 32-core machine. The first run of each loaded the data. The other two restarted the
cluster on it, and gave it 5 s to warm up.

| | First version | Now | Target |
|---|---|---|---|
| Query p99 after loading | 7.4 ms | 24.8 ms | 20 ms: **missed** |
| Query p99 after a restart | 7.1 and 13.7 ms | 1,442 and 2,654 ms | **missed** |
| Cores of nodes and indexers | 13.7-15.6 | 18.1-19.4 | |
| Write p99, the hot namespace | 248 ms | 260-373 ms | 300 ms |
| Lowest recall | 0.954 | 0.965 | 0.92 |

After a restart the cluster falls behind, and catches up within 10-15 s. [The journal](request-overhead.md) has what is known of the causes.

## Targets

This table and the sections after it were measured on the first version, as was most of the page on scale. The first write to a quiet namespace now
[waits for two PUTs](collection.md), not one.

| | Target | Reached | | `freshet bench ...` |
|---|---|---|---|---|
| Query p99, all / the ingesting namespace | 20 / 30 ms | X: 2.7 / 3.8 ms. E: 7.4-8.5 / 9.7-11.3 ms | met | `headline` |
| Query p99.9 | 100 ms | X: 4.9 ms. E: 14-19 ms | met | |
| Mean recall in every filter class, under load | 0.92 | 0.954 in the worst | met | |
| Writes | all accepted, p99 300 ms, 25 log PUTs a second | all; 244 ms; 22.4 | met | |
| Cores of nodes and indexers | 20 | X: 10.1. E: 13.7-14.3 | met | |
| Highest rate with p99 under 150 ms | | X: 87,000 a second, 3,200 for each core. E: 47,500 at `e337c90` | | `sweep` |
| 768-d, a quarter of the rows and rates | p99 50 ms | X: 2.5 ms, and [one bad run](#768-dimensions). E: 5.6 ms at `e337c90` | met | `headline-768` |
| One 768-d namespace, 4,000 batches and 2,000 queries a second | no 429, p99 150 ms | none; X: 43 ms. E: 18 ms at `e337c90` | met | `hot-768` |
| Surge of 120,000 rows a second: its queries | p99 150 ms | X: 55 ms, with 83,000 rows a second accepted | met | `surge --seconds 20` |
| Surge: the other namespaces | twice their usual p99 | X: 14.6 ms against 4.4 | **missed** | |
| Exact scan of a 2 GB tail, against SIMD f32 | 4 times; 20 with 8 sharing | 7.1-8.0; 18.7-22.0, median 19.9 | met; **on the line** | [search alone](tail-scan.md) |
| One core against faiss's best IVF: 10% and 1% filters | as fast | 63-66 µs against 131-134 and 160-167 | met | [search alone](vector-codes.md#against-faiss) |
| The same unfiltered | as fast | 75, 76 and 101 µs against 71-73 | **missed** | |
| Twice capacity | prompt 429s, 80% of peak | X: 125% of the peak count; 429s in 348 ms at p99 | met | `overload --seconds 8` |
| Twice capacity, 80% of it from one tenant | it starves no other | X: 49 of 277,000 others refused, p99 34 ms; 429s in 20 ms; 61% of the peak count | met, but **throughput missed** | |

## The headline

1,000 namespaces and 5 million 128-d rows; 20,000 filtered top-10 queries a second through random nodes; 4,000 batches a second into
the largest and busiest namespace; 4 nodes and 2 indexers; 60 seconds.

![p99 of each second of the headline](plots/headline.svg)

![Latency against load](plots/latency-against-load.svg)

### Against the baseline

On E, in the order run, both under the same generator:

```sh
freshet bench headline --binary BUILD
```

| | Queries answered a second: all / hot | p50 / p99 / p99.9 ms | Hot p99 ms | Hot batches a second | Lowest recall | Cores | Queries for each core |
|---|--:|---|--:|--:|--:|--:|--:|
| baseline | 17,207 / 96 | 1,884 / miss / miss | miss | 109 | 0.990 | 23.0 | 723 |
| `85c17f6` | **all** | 1.14 / **7.4** / 14.3 | 9.7 | **all** | 0.954 | 13.9 | 1,440 |
| baseline | 17,563 / 333 | 1,606 / miss / miss | miss | 529 | 0.991 | 23.7 | 714 |
| `85c17f6` | **all** | 1.14 / **7.6** / 14.5 | 10.1 | **all** | 0.957 | 14.3 | 1,394 |
| baseline | 17,631 / 309 | 1,638 / miss / miss | miss | 562 | 0.996 | 22.2 | 768 |
| `85c17f6` | **all** | 1.12 / **8.5** / 19.2 | 11.3 | **all** | 0.962 | 13.7 | 1,464 |

Queries for each core doubled, and that understates it, since the baseline left out most of the costly queries and writes. Part of the gain
was paid for in recall, which fell from 0.99 to 0.95-0.96. The first two baseline runs also waited for their host's CPUs; the third did not.

The baseline is `5a5a395`. [The journal](query-path.md) tells what changed between them.

## 768 dimensions

The first run of `headline-768` on X shared a disk with a build and three other clusters. Every namespace's writes stalled for half a
minute, and query p99 was 1.7 s. We take the cause to be the emulator waiting for that disk, but did not confirm it. With the disk quiet, the
second had a p99 of 2.5 ms (3.9 on the hot namespace), all writes accepted at a p99 of 244 ms, and recall of 0.96, on 3.9 cores.

## The misses

**The other namespaces during a surge** ([plot](plots/surge.svg)). The surge takes nodes and indexers from 10.5 cores to 15.4, and a
quarter of the others live on the surging node. In a profile taken before the changes below, that node used about two thirds of all
the nodes' CPU, spread evenly over scanning, filtering and applying writes. Bounding the tail's rows and lowering the lanes' priority took the others' p99
on E from 1,753 ms to 28 ([the journal](publishing.md#a-surge)). A lower `--backlog-limit` would go further, and accept fewer rows.

**Unfiltered search against faiss.** Ours runs at a recall of 0.971 where faiss is tuned to 0.95, and reads ids too. These are single queries;
given 1,000 in one call, faiss takes 49 µs unfiltered, and 71-83 filtered. The profile is
35% scoring, 15% keeping the shortlist, 9% waiting for memory. An interleaved fast-scan layout would likely close the gap, and was
not built because it suits filtered queries badly.

**Throughput beside a greedy tenant.** The greedy namespace is the largest, so each of its queries costs several times the mean, and the
count of answers falls although the nodes stay as busy (24 cores). For the same reason the 125% under [even overload](plots/overload.svg)
flatters: fair sharing refuses the costly namespace first, and it got only 780 answers a second.

**Writes on a bucket with stragglers.** The headline's bucket has none. With 1% of PUTs taking 0.4-1 s, write p99 is 382 ms
([simulated](hedging.md)).

## Failures at the full load

[benchmarks-scale.md](benchmarks-scale.md) has these at a quarter of the rates. On X at the full rates:

| `freshet bench failover`: the hot namespace's owner is | No query answered for | No write for | Queries failed through survivors | Survivors' own p99 |
|---|--:|--:|--:|--:|
| killed ([plot](plots/full-load-kill.svg)) | 1.56 s | 1.76 s | 0 | 73 ms |
| paused | 2.31 s | 2.49 s | 0 | **487 ms** |
| cut off from the bucket | 2.00 s | 2.89 s | 0 | **520 ms** |

The last two miss the target of 150 ms. Two seconds of the victim's traffic is 15,000 queries and 8,000 batches, more than the 12,000 requests that the
generator keeps in flight, so the survivors' queries probably waited in it, and then behind the held ones. We did not separate the two.

| `freshet bench handover` | Failed requests | Query p99 | Hot namespace's write p99 |
|---|--:|--:|--:|
| Join | 0 | 2.9 ms | 244 ms |
| Graceful stop | 0 | 3.8 ms | 471 ms |
| Rolling restart of all four, in 43 s ([plot](plots/full-load-rolling-restart.svg)) | 0 | 17.9 ms | 778 ms |

In `freshet bench outage` the bucket is away for 30 s. Every refusal was a 503, nobody was evicted, and full service was back in 0.25 s. In
the first seconds, before nodes begin to refuse at once, the generator was at its limit and did not send 77,000 requests.

## Trade-offs that were built both ways

| | Kept | Against | Where |
|---|---|---|---|
| Freshness | a lease: p99 0.8-7.9 ms | a read for each query: 203 ms | [freshness](freshness.md) |
| Commits | pipelined: p99 246-250 ms | serial: 393-520 ms | [commit path](commit-path.md) |
| Codes | 1, 2 or 4 bits with re-ranking | int8: up to twice as slow warm, 3 to 7 times the bytes | [vector codes](vector-codes.md) |
| Clustering | each segment afresh | kept and split: no faster, and 20% slower on text | [clustering](clustering.md) |
| A large tail | shared passes: 11 ms a query | one scan each: 29 ms | [tail scan](tail-scan.md) |
| Between nodes | multiplexed links: 0.57 cores | pooled HTTP/1.1: 0.65 | [peer transport](peer-transport.md) |
