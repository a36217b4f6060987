# The block caches

This is the first design, as of `db8f05e`, where its code and its harness are. [cache-disk.md](cache-disk.md) and [residency.md](residency.md) say why it was replaced.

## The problem
A warm query looks up 20-100 blocks and may not wait for the bucket. A cold one wants hundreds of scattered blocks, or a range of tens
of megabytes, in one round trip. A node holds several times its memory, within hard limits, on a disk that may be full, old or damaged.

Blocks are immutable, named for ever, and carry a checksum that covers their name. So nothing is invalidated, and the disk
need not be trusted: what it returns is verified exactly as what the bucket returns.

## Choices
| Question | Chosen | Rather than |
|---|---|---|
| Memory tier | quick_cache: a lookup takes a shard's read lock, scans do not evict the hot set, and a fixed hasher lets simulations replay | foyer's memory tier (not measured), which would tie the simulated path to its runtime |
| Disk tier | foyer's block engine on threads of its own, behind a four-method trait | A file for each block (not built): millions of files to open at start |
| Sharing loads | A table of loads that any waiter drives; dropped if all leave while it queues, finished if it has begun | The libraries' per-key guards, which cannot join neighbours into one request |
| Warming and queries | They share nothing but the caches, so a block may be read twice | A query that joins a warming read, and waits at its priority |
| Bytes in transit | Four budgets taken out of the memory limit: bucket reads, disk reads, disk writes, warming | One budget, in which a disk hit would queue behind the bucket |

Blocks less than 32 KiB apart are read together, up to 2 MiB a request. Warming fills memory only while there is room, and stops at the
disk's size, so that the least useful blocks do not push out the most useful.

## Measured
Blocks of 24 KB, data four times the memory limit, a disk limit of twice the data, the page cache warm. A shared 32-core machine
with a load average between 40 and 170, so times are pessimistic, those at 1 GiB most of all. Four samples of each read.

    freshet emulator --data D --latency 100-200
    cargo run --release -p freshet-cache --example cache_speed -- s3://bench/a CACHE_DIR 256    # twice

| Memory limit | 256 MiB | 1 GiB |
|---|---|---|
| 500 scattered blocks from the bucket | 204-265 ms | 206-224 ms |
| A 30 MB range from the bucket | 237-247 ms | 264-328 ms |
| Warming all of it | 193 MB/s | 320 MB/s |
| Opening the disk after a restart | 28 ms (1.1 GB) | 422 ms (4.3 GB) |
| 500 scattered blocks from disk | 14-20 ms | 35-49 ms |
| A 30 MB range from disk | 48-70 ms | 149-189 ms |
| Random blocks after the restart, 16 readers | 56,000/s, none from the bucket | 81,000/s, none from the bucket |
| Peak memory of that whole process | 272 MiB | 908 MiB |
| A lookup in memory | 44 ns | 42 ns |
| The same, 8 threads doing nothing else on the same 1,000 blocks | 562 ns | 262 ns |

## What went wrong on the way
- **A restart lost up to a sixth of the disk cache, silently.** The tests passed, but at 580a18c the run above took 3,513 of about 20,000 random
  blocks from the bucket. foyer numbers an entry and queues it in two steps, and its recovery drops the rest of a region at the first number out
  of order. Entries now go in one thread at a time, and none was lost. The race is too rare at a test's size for a test to guard it.
- **A range from disk was slower than from the bucket**: 360-480 ms. Each block tells where the next starts, so 1,250 blocks were 1,250
  serial reads. A range now leaves an outline of its offsets on disk, and the next reader fetches them together.
  A range that has only ever been warmed has none: it is walked for at most 200 ms, and the rest comes from the bucket.
- Warming with a sixteenth of the memory in flight gave 90 MB/s at 256 MiB. It now has an eighth, up to 96 MiB.
- foyer drops, with no error, whatever overflows its write buffer or exceeds a region. Blocks are cut into pieces of 512 KiB and let in
  no faster than they are flushed; a test warms 70 MB, with one block of 20 MiB, through a 2 MiB buffer and finds all of it after a restart.
- When a benchmark filled a real disk, foyer's writer died for good, and logged an error for each later block. Pausing writes was not enough.
  After a failed write the disk now serves only reads, and is reopened after a rest (5 s, doubling) at the size that then fits.
- Its single-file device prints a debugging line on standard output, so we use a file for each region, 512 at most.

## Known limits
- foyer's index of the disk lives in memory and is not counted in the limit: some tens of bytes a block (from its source, not measured).
- On disk a block takes whole pages of 4 KiB.
- Under about 256 MiB the floors of the transit budgets exceed what is set aside for them, so a burst of cold reads can overshoot the limit.
- What a fetch returns is pinned by its caller, outside any budget here.

## Under steady writes
Three things showed only in a whole node. Figures are single runs on a busy machine.

**Every short-lived segment went to disk, twice.** In 40 s of `freshet bench writes --nodes 1 --indexers 1 --write-rate 1000`, the node
loaded 230 MB of new segments and wrote 460 MB (`freshet_cache_disk_written_bytes_total`): opening a segment wrote it in the background,
and warming, not yet finding it there, wrote it again. A new segment is now held in memory for 30 s first, within a sixteenth of the limit
(`young.rs`). The same run loaded 243 MB and wrote nothing. Writing on eviction was considered and not built: between the eviction and the
flush, a query would go to the bucket. A crash loses the last 30 s from the disk cache; an orderly stop saves them. A segment too large to
hold but small enough to be read whole can still be written twice. The CPU saved was not measured.

**Dead segments kept their space.** Forgetting a segment now tells the disk, which reuses dead regions before the oldest.
The threshold mattered, and my first guess was worse than doing nothing (`freshet bench beyond-memory`, 1.6 GB live on a 3 GiB disk):

| A region is reused first when | Bucket GET/s | Query p50 / p99 ms | Write p50 ms |
|---|---|---|---|
| never: oldest first | 62 | 12 / 89 | 182 |
| half of it is dead (`25cbb45`) | 454 | 128 / refused | 1,720 |
| **nine tenths are dead** | 47 | 11 / 30 | 182 |

My explanation, not confirmed: while a large merge is loaded, the half-dead regions hold its output, mixed with folds, whereas the oldest
hold its inputs, which are about to die. A later run at nine tenths, with less memory for blocks and busier cores, made 308 GET/s, so
the threshold may not be the whole story: a disk of under twice the live data can still lose live blocks. This run is too short for oldest-first to lose much. That an old segment survives
churn of twice the disk's size is a test. What is dead is not remembered across a restart.

**A full memory cache sent new segments only to disk.** For a namespace searched in the last 30 s, a new segment now takes as much memory
as its inputs have, most useful blocks first, up to a quarter of the cache. Its blocks enter as if already read, or they would
only push one another out of the tenth kept for newcomers. A test shows idle blocks making way and busy ones staying; the gain in latency was
not measured by itself. A standby or a successor still uses only spare memory.

When the disk does lack blocks, writes suffer most (the 1,720 ms above). Entries are applied one at a time, and each waits for its id pages.
