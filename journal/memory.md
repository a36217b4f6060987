# A node's memory when the data does not fit

## The problem
The caches kept their limits and every test passed, but a node with `--cache-memory 256MiB` over 1.1 GB of vectors
grew to 1.9 GB once queries came faster than its disk cache could feed them, and its writes timed out. A query pins the
blocks it fetches, about 10 MB here, so that it makes progress however small the cache. Nothing bounded how many queries did
so at once, and a commit's own lookups queued behind all their reads.

## What was built
The refusal has since gone, and small queries no longer wait: see [residency.md](residency.md).

A query that misses memory waits its turn until the pinned total is under an eighth of the cache, or 64 MiB
(`crates/namespace/src/pins.rs`); after 5 s it gets a 429. It waits only before its first fetch, because queries that waited
while holding blocks could deadlock. Warm queries and writes never wait there. A plain count of queries was not built: one
query pins anything from kilobytes to a scan's 64 MiB window.

## Measured
One run each, on 32 shared cores with a load average of about 45. The limits add up to 352 MiB (cache 256, pins 64, backlog 32).

    freshet bench headline --nodes 1 --indexers 1 --namespaces 4 --rows 2200000 --largest 1000000 \
      --query-rate Q --write-rate 400 --warm-up 4 --seconds 10 --keep DIR --node-flags "--cache-memory 256MiB \
      --cache-disk 4GiB --backlog-limit 32MiB --node-backlog-limit 32MiB --threads 4 --grace 3000"

| Queries a second | | Peak MiB | Query p50 / p99 ms | Write p50 / p99 ms |
|---|---|---|---|---|
| 400 (overload) | no bound | 2,655 | 1,376 / 3,834 | 6,029 / 10,748 |
| 400 | **bounded** | 596 | 3,178 / 3,670 | 211 / 365 |
| 60 | no bound | 547 | 11 / 385 | 182 / 244 |
| 60 | **bounded** | 527 | 12 / 397 | 184 / 283 |
| 60 | bounded, `MIMALLOC_ALLOW_THP=0` | 451 | 34 / 397 | 213 / 2,261 |
| 60 | bounded, that and `MIMALLOC_PURGE_DELAY=0` | 370 | 12 / 215 | 186 / 246 |

No answer was wrong or missed. The one slow write figure is unexplained; the disk was shared with builds.

## What that left
- I guessed that pins were the whole excess, but at a light load they are none of it: it is freed memory that mimalloc keeps (next section).
- Under a small cache the bound throttles cold queries too. With this cache, an empty disk and larger (8-bit) codes than above,
  the node answered 20 to 50 queries a second while it warmed, refused the rest, and peaked at up to 1.1 GB.
- Straight after loading, with 1.7 GB stored and a 4 GiB disk cache, queries still made 312 bucket reads a second. The likely
  cause, not confirmed: the disk reuses space oldest first, so short-lived segments push out the large old ones
  (see [caches.md](caches.md)).

## The allocator
`freshet bench beyond-memory --keep DIR` on loaded data and an empty disk cache, one run each, at a load average of 50 to 100. The limits
add up to 384 MiB, and a quarter of the cache was set aside for buffers. The peak came in the first ten seconds, while the disk filled.

| Allocator | Peak MiB | Later MiB | Node cores | Query p50 ms |
|---|---|---|---|---|
| Defaults | 687 | 630-660 | 1.70 | 9.5 |
| `MIMALLOC_ALLOW_THP=0 MIMALLOC_PURGE_DELAY=0` | 493 | 390-450 | 2.20 | 11 |
| **The same two options, set once the process runs** | 490 | 370-425 | 1.89 | 15 |

Thrift costs a tenth to a third more CPU here, so only a node whose cache is under 2 GiB has it (`crates/freshet/src/allocator/mod.rs`), and any
`MIMALLOC_` variable turns that choice off. The process keeps a few huge pages when the options are set late; it made no difference to the peak.
A small cache's buffers have floors that exceeded the quarter set aside, so three eighths are now.
Setting aside half did not lower the peak (495 MiB, in a run that also refused 0.5% of its queries), and was dropped.
The resulting figures are in [benchmarks-index.md](benchmarks-index.md).

## Huge pages
The headline's slow seconds were those in which memory grew. In 17 s of `perf`, network threads spent 8.3 s in 1,279 page faults of 3-38 ms, mostly inside the
allocator. The next cause of such stalls came to 0.13 s. On that virtual machine the first touch of a huge page took 4.2 ms, against 0.19 ms once the host had backed it.

*This was [later undone](headline-gap.md#huge-pages-kept), since it cost a tenth of the CPU.* A node then turned transparent huge pages off for its whole process, unless `MIMALLOC_ALLOW_THP` was set. Alone, that took the p99 at half the headline's rates
from 17.2 and 13.3 ms to 5.9 and 9.6. Indexers keep them, since nobody waits on their threads.

**That gain did not repeat.** Later, on two 8-core virtual machines at three tenths of the headline, the two settings ran alternately. Small pages gave a p99 of 36.9, 15.5 and 13.4 ms, and huge ones
30.5, 12.2 and 11.5. The worst of each was its machine's first run, when the host had yet to back the memory, at either size. One pair on 32 cores gave 21 ms on 18.0 cores against 15.1 on 17.4, again with small pages
first. So small pages remove the long faults that the profile showed, and may cost a few percent of CPU and a slower fill. Not built: an arena of huge pages for cached blocks alone, which only the lanes would touch first.
