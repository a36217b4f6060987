# Residency: which namespaces are in which cache

## The problem
Both caches used to evict by block. A query needs rows from all over its namespace, so when the data in use outgrew the disk every namespace was partly
cached and none was warm: at `db8f05e`, with a disk for 25% of the data, the *median* query took 204 ms, the hottest namespace's too. Any read from the bucket
also warmed the whole namespace again, which evicted the others: 90-420 MB/s were downloaded to serve 50-125 queries a second. And one query to a cold
namespace downloaded all of it, for the CPU of 3,000 warm ones.

## The design
A tier holds a namespace's index, or all of it, or nothing. One plain function ([`plan.rs`](../crates/cache/src/plan.rs)) decides that for memory and for
the disk, four times a second, from each namespace's size and recent queries. Memory that whole parts leave is a block cache for the rest.

| Question | Chosen | Rather than |
|---|---|---|
| Rank | Queries for each byte, with a half-life of two minutes | Least recently used. Under Zipf traffic every namespace was used a moment ago, so the order is noise and everything moves |
| Indexes before rows | A weight of 16, on top of their being 20 times smaller | Strict priority, under which thousands of namespaces that were queried once would push the busiest one's rows out of memory |
| When to download | After one query for each 64 MiB, and never the first. That much download is 32 requests, and a query makes 25 to 50 | At once; or after a fixed count, which is too soon for 100 GB and too late for 50 MB |
| Not thrashing | A newcomer must be twice as busy; admit up to 86% and evict beyond 92%; an evicted namespace pays its rent again | Any one of these. The first does nothing about sizes that swing with merges, nor the second about rates that do |
| A merge's output | Goes in the spare 8-14%. If it does not fit it is published first, and downloaded once its inputs are gone | Evicting to make room, by which one tenant's writes slow the others |
| Codes that are on disk | Read in pieces and not kept. The block cache keeps centroids and filters, which every query reads | Whole blocks of 320 KiB: 34 of them a query |
| A query that needs much memory | Lets go of its blocks and waits its turn. One that pins under 2 MiB does not, unless many such are waiting for the bucket | A turn for every query that misses, and a 429 after 5 s. That allowed 32 at a time, so reads from disk waited behind reads from the bucket |

These are arguments, and only the chosen column was built. The constants were not tuned.

## Placement by bytes
Each node knows its *demand*: the indexes (for memory) and the whole size (for the disk) of the open namespaces whose recent queries pay for their rows. What
it holds would say nothing, since idle namespaces keep every cache full. A node whose demand passes its capacity [sheds](shedding.md) the namespaces that it
ranks last, which it is not caching anyway, to a peer that stays under 90% full and under its limit of cores with them. So a move gives no cause for a move back.

A namespace that had left kept its heat, and so its place, for many minutes, while those that it had left to make room for waited. One that is not open now
cools 24 times as fast, down to what a standby has. This was found by reading, and is tested in simulation only.

## Measured, and what was wrong at first
The data and the VM are those of [cache-disk.md](cache-disk.md#measured), with memory for 10% and a disk for 25%. One run each.

    freshet bench small-disk --scale 0.5 --query-rate 150 --write-rate 210 --only fit

| | p99 ms of those that fit | Of the others | Refused | GETs and KB a query |
|---|--:|--:|--:|---|
| As first landed | 2,228 | 10,355 | 0 | 26 and 1,256, with small freshness probes counted as queries |
| **Now**, two runs | 8 and 5.4 | 223 and 238 | 0 | 45-51 and 2,200-2,300 |

The namespaces that fit had 17-19% of the rows and 19% of the queries: here a namespace's size goes with its traffic, so no choice is much better than another.
When one of two full nodes was killed (`--only failover`, 75 queries a second), the other refused and missed nothing, at a p99 of 1.7 s.

**The slope had a cliff of its own.** I first suspected the turns for pinned memory, but the indexes were in memory and little was pinned. The cause was two
other bounds, both near their limits: 1,024 range requests in flight, and the bytes in flight, which counted every gap between records for a whole round trip.
Downloads queued behind the same requests, so even cached namespaces got their new segments late. Downloads now have their own bound, the other is doubled, and gaps
count a quarter. I changed the three together, so I do not know each one's share.

**A node can still serve only about 300 queries a second from the bucket**, at 45 requests each. An empty node that is offered 1,000 a second times out or refuses
a third of them for the half minute that it takes to download 4.4 GB. A query that has queued now looks again where its rows are, and a small node downloads twice as fast.
With those, at 300 a second, an empty node missed none with memory for 10%, and 59 with 5%, where it had missed 1,390.

**On a large node that was not enough.** An empty node with 8 GiB, offered 4,000 queries a second over 600,000 rows of 128 dimensions, used to be warm within the
benchmark's 4 s of warm-up. With the new cache its p99 was 2 s or more, and two runs of three missed queries. Its budget of bytes was so large that queries passed it and queued
for requests, where they could no longer change their minds. They now wait for requests in the cache, and leave the queue the moment their rows are cached.
Only a test on virtual time covers that last change. The build before it, which had the fixes above, was already warm within the warm-up in two cold starts
without a disk, at a p99 of 1.4-1.5 ms and with no miss. In memory it took 0.28-0.30 ms of CPU a query. The old cache took 0.24 on one VM and 0.36-0.38 on another,
so the machines differ by more than the builds, and **the cost in memory has not been compared properly**.

    freshet bench headline --nodes 1 --indexers 1 --namespaces 24 --rows 600000 --largest 200000 --query-rate 4000 --write-rate 400 \
      --seconds 10 --warm-up 4 --keep DIR --node-flags "--cache-memory 8GiB --cache-disk 0"      # cold from the second run on

**Rows that are never kept broke rehearsals.** While a namespace opens, its first query is rehearsed so that its reads overlap the claim. The real query then read the
same rows again. A rehearsal's rows are now shared and kept.

## Known limits
- A namespace larger than the disk gets only its index, and leaves the disk nearly empty. A share of its rows would save requests, though hardly any time.
- Whole indexes get about two thirds of a small `--cache-memory`, and four fifths of a large one. The rest is buffers, room for merges and the block cache.
- Heat does not move with a namespace. Its new owner ranks it as a standby until queries arrive.
