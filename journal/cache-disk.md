# The cache disk: a file for each part of each segment

## The problem
The first cache disk was a ring of blocks, reused oldest first ([caches.md](caches.md)). With memory for a tenth of the data, at `db8f05e`:

- A query read 1.6 MB to use 80 KB, because its unit was a block of 16 vectors. It cost 5.5 ms of CPU, eleven times what it does in memory.
- A minute of writes to one namespace took the others' p99 from 25 to 370 ms, on a disk of 1.6 times the data. A block was rescued only if it
  was read while among the oldest tenth, and any one block of vectors is read too seldom for that. A query needs all thirty of its own, so
  losing one block in 3,000 moves the p99.
- The disk was capped at 1 TiB, its index of blocks lived in uncounted memory, and deleted documents stayed until their space was reused.

The cause of the second is that the ring did not know what was alive. We do know: a segment is alive exactly while a head lists it.

## The design
One file holds one part (index or rows) of one segment, byte for byte, and is removed when the segment dies. The file system is the allocator.

| Question | Chosen | Rather than |
|---|---|---|
| The catalogue | None. A file's name says its namespace, segment and range, so starting up is one listing | A manifest, which a crash leaves out of step with the files |
| Loss of power | Write under a temporary name, rename, and never sync. Every read is verified anyway | `fsync`, which buys one round trip after a rare event, and stalls a shared journal all the time |
| A damaged file | Drop all of it, and download it again | Patching it. Damage seldom comes alone, and it would be the only write in place |
| When a segment is dead | No head that we know lists it, and no snapshot, query or job holds it (a weak reference) | A fixed delay, as before. That also needed a call on every path that abandons a job |
| Segments that died elsewhere | Read the head of each namespace that is cached and not open, at start and every 15 minutes | Being told by the new owner, which a stopped node would miss |
| Brief segments | Kept in memory for 30 s before they are written, as before | Writing them. Most are merged away within seconds |
| Descriptors | A cache of an eighth of the process's limit | One for each file: a node may have a million |
| Alignment | Try a direct read of 512 bytes, then of 4,096, then give up on direct I/O | `statx`, which needs Linux 6.1 and a file system that answers |

## io_uring against a pool of threads
Both are in the product, since containers often refuse io_uring. With it, one of 16 threads submits a whole batch and sleeps once. Without, a batch
is cut into fours among 64 threads. Batches of 15 reads of 3 KB, 2,000 a second, on a quiet 8-core VM whose drive does 87,000 reads a second.
The range is of three alternating runs, and the CPU includes the harness's own.

    cargo run --release -p freshet-cache --example disk_reads -- DIRECTORY 2000

| | CPU a batch | p50 ms | p99 ms |
|---|--:|--:|--:|
| **io_uring** | 141-145 µs | 0.32-0.34 | 0.52-0.54 |
| Threads | 432-449 µs | 0.52-0.60 | 0.86-0.89 |
| io_uring, while the cache writes 715 MB/s | 185-189 µs | 0.34 | 0.57-0.59 |
| io_uring, beside a loop of `dd bs=2M count=500 conv=fsync` | 137-155 µs | 0.34-0.50 | **42-48** |

The last line is how a prototype wrote its files: through the page cache, then a sync. Its p99 was 130 ms with a median second of 10, and this is why.
The cache writes directly, 512 KiB at a time from one thread, and while queries are reading it pauses after each write for as long as that took.
I did not measure what the pause adds to writing directly. The `dd` loop also wrote faster, at 1.2-3.4 GB/s, but a node cannot download that fast.

Not built: submitting from the async threads, which would save a wake-up for each batch. Those threads are the first to fill (below), and
a completion would then interrupt them once for each read.

## What the profile showed
At 1,000 queries a second with memory for 10%, the two network threads had 46% of the node's CPU, the disk's readers 27% and searching 20%. No function
had over 6%, and waking and scheduling threads was about a fifth. The network threads were also verifying and copying each record, out of a buffer that
had been allocated and zeroed for that batch. The reader now does that, from a buffer that it keeps. Each record is still copied once: without
that, every batch would need a fresh buffer, which the query would then hold, gaps and all.

It took a query from 1.32 to 1.25 ms of CPU, in one run of each, which is within what two runs differ by.

## Measured
One million rows of 768 dimensions with 1 KB of text (4.4 GB) in 24 namespaces, Zipf 0.7, 210 write batches a second, a disk of 1.25 times the data.
The node shared an 8-core VM with the bucket, two indexers and the load. One run each; no answer was wrong, and recall was 0.99. CPU includes the writes.

    freshet bench beyond-memory --scale 0.5 --query-rate 300 --write-rate 210 --keep DIR --cache-dir DIR

| Memory | Build | Half the drive's limit, q/s | p50 / p99 ms | CPU ms | Reads | KB | Highest q/s | The drive, reads/s |
|---|---|--:|---|--:|--:|--:|--:|--:|
| 10% | as first landed | 997 | 4.0 / 17 | 1.79 (under `perf`) | 50 | 243 | 1,642 | 87,000 |
| 10% | **now** | 1,159 | 1.8 / 6.1 | 1.26 | 46 | 219 | 2,868 | 106,000 |
| 5% | as first landed | 192 | 78 / 729 | 9.2 | 310 | 2,770 | 124 | 87,000 |
| 5% | **now** | 454 | 2.4 / 24 | 2.52 | 99 | 907 | 1,018 | 72,000 |

The aims were 1 ms and 150 KB at 10%, and 2 ms at 5%. **All three are missed**; those for p99 are met. The bytes are the rows that the search asks
for, about 45 of 4.7 KB, and the cache adds only alignment. At 5% a quarter of the indexes do not fit in memory. Most of the gain there is the search's,
which no longer reads all the codes that it might need. At its highest rate the node is held by the drive. Past that, queries queue for seconds, and are not refused.

`freshet bench turnover --scale 0.5`, as first landed: after writes to one namespace had turned the disk over five times, the others' p99 was 5.9 ms against 5.6 before
(16 ms meanwhile), and they had read nothing from the bucket. Over all namespaces it was 207 ms meanwhile. The likely cause, not confirmed, is that the written
namespace's largest merges do not fit beside their inputs on so small a disk, and so are published first.

## Reading on the query's own thread
From disk a query changed threads 17 times: each round of reads went from the query lane to a network thread, to a reader, and back through both. Now a query whose namespace has parts on disk
moves once, to the query lane, submits its reads to that thread's own ring, waits, and searches on.

Waiting is simpler than reaping completions between other searches, and needs nothing of the threads that serve connections. It is bounded three ways. At most half of the search threads wait at once. A wait ends after
20 ms, and the ring then declines until those reads are back. And whatever is large, needs a file opened or finds a queue at the drive goes to the readers as before.

`freshet bench scorecard --parts on-disk --scale 0.5` on 8-core virtual machines, one run each. The index and the audits of recall changed between the builds too.

| | Queries a second | p99 ms | CPU ms |
|---|--:|--:|--:|
| `998813d` | 1,005 | 6.1 | 1.16 |
| Reading in place, on the same machine | 929 | 11.4 | 1.26 |
| On another machine, with smaller clusters | 933 | 7.5 | 1.12 |
| There, with audits reading 16 rows at a time | 1,066 | 5.8 | 0.99 |

**I expected about 0.3 ms, and these runs show no gain that is clearly due to it.** Context switches fell to about 10 for each query, those of 210 writes a second included, and the readers' share of the CPU to 4%.
What is left is flat: submitting the reads is 16%, switching threads 10%, allocating 10%, and scoring 8%. Fewer rows to read is the way on.

An audit had sent its thousands of reads as one batch. The queue counted that as one turn, but the drive served it ahead of every query. Before that was mended, on 32 cores at full size, p99 was 52 ms at 1,316 queries a second, with 1.49 ms of CPU.
Through 80 s of `--parts bursts --seconds 4` it was 27 ms, 91 in the worst second, with 1.96 ms. Afterwards the whole five minutes, at 783 queries a second, had a p99 of 15 ms, and 92 in the worst
second. Nothing was missed. The CPU was 2.0 ms for each query, which includes taking the bursts' million rows and loading their merges.

## What the scorecard's `on-disk` part includes
It had shown 1.3-1.7 ms of CPU, a p99 of 18-87 ms and a peak of 2.2 GiB, all worse than the figures above. Reading the node's metrics once a second explained them.

- **The peak is the bulk load's backlog.** At six tenths of the size, the node grew to 2.0 GiB while 2.6 GB were loaded faster than they were indexed, and fell to 0.65 GiB as the last was folded. Under queries it had 0.48.
- **The load's merges are still being cached when the measuring begins.** Each generation of merges is downloaded and written out, over three times the data in all, at the drive's 300-450 MB/s. At two thirds of the size that ends
  three seconds before the measuring, which then gives 0.9 ms and a p99 of 4.5 ms, or 1.05 and 7.5 through bursts. At full size on 32 cores it went on for three seconds of the ten in one run, and for seven in another. In the first, those seconds had 2.0 ms and a p99 of 11-35 ms, and the rest 1.4 and 7-9.

Gentler writing did not help. These are `--parts on-disk,bursts --scale 0.65 --seconds 5`, one run each on four virtual machines of 8 cores. None was kept.

| After each write | p99 through the bursts, ms | The worst second |
|---|--:|--:|
| **A pause as long as the write** | 7.5 | 28 |
| Three times as long | 8.8 | 66 |
| That long, and then until no read is under way | 6.9 | 25 |
| That long, with writes of 128 KiB | 8.0 | 51 |

The third also ran at full size, where its slow seconds had 33-89 ms.

The profile of a calm query is flat. Switching threads is a sixth of it, allocating a thirteenth, and checksums a fiftieth. Records are now freed on the thread that read them, and each takes one allocation fewer.
In six alternating pairs at four tenths of the size that gave 1.1-2.0 ms against 1.4-2.1. It was lower in every pair, but the rate that the benchmark chose varied twofold, so the size of the gain is not known.
