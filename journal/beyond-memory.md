# Beyond memory: what to keep, and what a query then costs

## The problem
`freshet bench matters` has 768 dimensions with text, and memory for a tenth of the data. A query was to take 1.5 ms of CPU, and at most three times that with half of the indexes on disk too.
It took 2.6 ms and 92 reads. And a query whose index was on disk read every code: 13.5 MB for 130,000 rows.

## The roofline
A loop of direct reads through io_uring took 41, 70 and 119 µs of CPU for batches of 1, 12 and 25 rows, on a virtual machine. So a round costs about 35 µs, and a read 3.3.
Size hardly matters: 25 reads of 512 bytes took 107 µs, and one of 426 KB took 45. **So smaller reads gain nothing, and only fewer do.** That led to [refinements](refinements.md).

A mean query now needs 33 reads in two rounds, which is 180 µs. Its search, with verifying and copying, takes about 320 µs in a loop. With 130 µs to serve a request, the floor is about 0.65 ms, before any writes.

Registered buffers took 15% off those reads, which would be 2% of a query. They were not adopted, since they count against the limit on locked memory.

## What saves most for a byte
An index had 258 bytes a row, and memory held all of it or none. The times are estimates for a mean query, from the search alone and the costs above.

| Piece | Bytes a row | Lacking it costs | µs for each byte |
|---|--:|--:|--:|
| Codes, centroids and the rows' locations | 110 | 2.5 ms, and 10 MB | 23 |
| Sieve and refinements | 168 | 0.7 ms | 4 |
| Ids and filter indexes | 90, and more with a text index | 0.1 ms | 1 |
| Rows | 4,200 | 0.3 ms | 0.07 |

So those are now four parts, which get memory in that order. The third does well in the block cache, since queries read few of its blocks. Without a disk it comes before the second, because a miss is then a round trip. The first version overlooked that.

Two other designs were weighed, and not built.

- **The sieve in memory, and codes on disk.** It needs 74 bytes a row, and not 110. But in a simulation on 30,000 real rows, even an ideal use of 512 signs left 246 rows in 60 clusters, and a sieve does worse. Thin filters would read a piece for each match.
- **A fifth part, to keep the sieve without the refinements.** By the estimates it gains a tenth, in a narrow range of memory, for another file.

## Codes that are on disk all the same
They were read as 4,000 pieces, each verified, allocated and pinned, through fresh buffers on other threads. Now a block comes whole if that is cheaper than its pieces, and blocks pass through a window of 1.5 MiB.
Batches are cut to fit the buffer that each thread keeps, so they stay on the query's thread. The filter's bitmap outlasts the rounds, or a large segment would evaluate it hundreds of times.
The search alone went from 5.5 to 3.3 ms without a filter, and from 2.8 to 2.0 in the mean. Under a filter of 1% it makes 370 reads for 850, but moves more bytes, and takes 1.5 ms for 1.0.

## Results
    freshet bench matters --scale 0.25 --nodes 1 --memory-share SHARE --query-rate RATE --write-rate A_FIFTH

One run each, with `FRESHET_SIMD=avx2`, on 32 cores at a load of 60 to 250 and a shared drive. **Trust the counts.** Serving a request alone took 0.4 to 1.2 ms there, so times are inflated, and more at low rates.
A share of 0.045 held half of the old indexes. No answer was wrong, and no class had a recall under 0.995.

| Memory | Queries a second | Before: CPU ms; reads; KB; p99 ms | After |
|--:|--:|---|---|
| 0.1 | 300 | 3.4; 93; 561; 33 | 2.9; 43; 293; 21 |
| 0.1 | 500 | | 2.7; 45; 215; 62 |
| 0.1 | 1,000 | 5.0; 85; 408; a quarter refused | 2.3; 42; 272; 32 |
| 0.045 | 100 | 12.9; 255; 6,183; 901 | 6.2; 101; 1,022; 27 |
| 0.045 | 500 | | 5.6; 99; 744; 225 |
| 0.023 | 100 | | 6.8; 131; 3,227; 55 |

With half the memory a query takes twice the CPU, where the aim was 1.5 times. **No run showed 1.5 ms.** It has yet to be measured on a quiet machine.
The scenario's own two nodes, at 500 a second, took 3.7 ms and 55 reads of 536 KB, with a p99 of 39 ms. They were also downloading 74 KB of segments for each query.

At 1,000 a second, the 2.3 ms were: vector search 0.60, io_uring 0.39, the network threads 0.40, switching the other threads 0.14, allocating and finding records 0.19, the log and other tasks 0.14, and a long tail.

## A second pass
On a quiet machine, `matters --scale 0.25` took 2.83 ms a query. The profile was flat, and the two largest causes were not in the search at all.

**The nodes had neither huge pages nor thread caches.** A node gave those up if its cache was under 2 GiB, however much memory it had. The profile showed it: mimalloc's functions took 5%, and the cache in front of them 0.1%.
Now a node goes by its default cache, if that is larger. This gains nothing for a node whose cache was that large already.

**Audits were charged 10 µs for a block of 256 KiB.** A query needs 155 KB, and the rest of the 270-430 KB was mostly theirs. They now also pay 1 ns a byte, which in the long run allows them about 30 MB a second.
So namespaces on disk are audited less often. A node that has just started still overdraws.

**One wave, and not two.** The first wave from disk is now the [likely one](refinements.md), as from the bucket, but with far less caution. These counts are exact means of the 17 filters, and the lowest recall stayed at 0.998.

| Caution | Generated rows: rounds; reads | Real rows | Without refinements: generated | Real |
|---|---|---|---|---|
| Before: 15 rows, then 60 | 2.06; 32.6 | 1.77; 24.7 | 2.53; 100 | 2.16; 48.9 |
| **0.05, or 0.1 unrefined** | 1.35; 33.6 | 1.30; 25.0 | 1.47; 101 | 1.39; 49.2 |
| 0.15, or 0.2 unrefined | 1.15; 36.1 | 1.15; 26.1 | 1.21; 109 | 1.16; 52.8 |
| 0.25 | 1.04; 39.8 | 1.04; 27.6 | | |

Two small changes went with that. A batch's locations are prefetched, where waiting for them took 1%. And a block aligns itself within its allocation, so that the thread cache can serve it.

Three builds ran side by side at a load average of 200, on 130,000 rows without text, at 600 queries a second. The cache's folder was in memory, since the shared drive stalled for seconds. The last build also has half an hour of other changes.

| | CPU ms a query: no writes; 120 batches a second | Of the first, µs: scoring; allocating |
|---|---|---|
| `78d26876` | 1.79; 2.06 | 260; 108 |
| Audits, one wave and the two small changes, which were not timed apart | 1.69; 1.88 | 269; 103 |
| And huge pages and thread caches, for 110 MiB more at the peak | 1.49; 1.48 | 142; 44 |

With huge pages the p99.9 was 76-160 ms there, and not 42-59. [Their first touch can stall](headline-gap.md#huge-pages-kept).

On the real drive, one run each, at a load average of 100-180, with AVX2. The share of 0.125 leaves whole parts as many bytes a row as a tenth does in a large cache.

    freshet bench matters --scale 0.0625 --nodes 1 --memory-share 0.125 --query-rate RATE --write-rate RATE

| Build | Queries; batches a second | CPU ms | Reads; KB | p50; p99 ms |
|---|---|--:|---|---|
| `78d26876` | 500; 100 | 2.75 | 38; 429 | 5.0; 26 |
| Now | 500; 100 | 2.02 | 37; 271 | 3.6; 19 |
| Now | 1,200; 240 | 1.55 | 35; 164 | 5.0; 23 |
| Now | 1,200; none | 1.15 | 32; 157 | 2.8; 12 |

So a query alone meets 1.5 ms, and **with its share of ingestion, 0.4 ms, it just misses.** The aim of 0.8 is missed, and the floor is 0.65. The capacity could not be found on that drive.
The 1.15 ms were: vector search 0.24, the kernel's reads 0.20, switching threads 0.18, the network threads' other work 0.19, finding, verifying and copying records 0.13, and a long tail.

**Joining reads across wider gaps was not kept.** Gaps of 9 KiB save 3-5% of the reads for as many more bytes, and gaps of 32 KiB 8-13% for 26-36% more.

## What is left
- A cache under 2 GiB gives whole parts only 65% of its size, and a large one 80%. A tenth of the vectors and text is then 266 bytes a row, and the first two parts take 278.
  So in the scenario as it stands, some namespaces lack their sieve and refinements. Each of their queries makes 100 reads, and searches for 0.5 ms longer.
- When half of the search threads are waiting for the drive, further reads go through other threads, and cost about 0.2 ms more. So a slow drive raises the CPU.
