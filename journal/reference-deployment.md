# Pricing the reference deployment

This is the working behind [the manual's estimate](../docs/operating/sizing.md#a-large-example), from figures up to
`78d26876`.

What the reference load would need: 8 billion vectors of 768 dimensions in 60,000 namespaces, 20,000 queries a second,
and 4,000 write batches a second to 20 busy namespaces. It comes to about **$29,000 a month in three zones, and $22,000
in one.** Our aim is $10,000.

**Nothing near this size has been run.** The largest runs were 100 million short rows, 60,000 tiny namespaces and 32
small machines, against an emulated bucket. Each number is marked **M** (measured), **A** (assumed) or **E**
(extrapolated from those). A core is one virtual CPU.

Prices are round list prices, not quotes. A node has 16 cores, 128 GiB and 3.75 TB of NVMe, at $1,000 a month; an
indexer 16 cores and 64 GiB, at $550. The bucket costs $0.02 a GB-month, $0.40 a million reads and $5 a million writes.
So one PUT a second is $13 a month, and one GET $1. Traffic between zones costs $0.02 a GB.

## The bill for writes

`freshet bench spread-writes` offers 4,000 batches a second to four nodes (M):

| Busy namespaces | A write's p50; p99, ms | Requests, a month |
|--:|---|--:|
| 1 | 221; 262 | $900 |
| 20 | 256; 377 | $4,900 |
| 200 | 406; 893 | $14,700 |

## The reference deployment (all E)
We assume that a quarter of the data is in use and so cached, and that each second brings 10,000 written rows, 5 cold
opens, and 20 lone writes to other namespaces. Nodes run at half their CPU, to leave room for a lost zone. Caches get
half as much again as their data.

| | Basis | Needs | A month |
|---|---|---|--:|
| Nodes | A query takes 2.6 ms of CPU with its share of the writes (M, `freshet bench matters --scale 0.25`). Growth is 86% of linear (M). | 120 cores, or 8 nodes. The indexes in use need 660 GB of memory, or 7 nodes, and the rows with their standby copies 15 TB of disk, or 4. | $8,000 |
| Indexers | One may fail. | 2 | $1,100 |
| Storage | 3.3 KB a row, and a fifth more for garbage | 32 TB | $630 |
| The busy namespaces' logs | Eight nodes at their budget, and a floor for each namespace | 420 PUTs and 600 GETs a second | $6,200 |
| Their indexing | A fold a second in each, and its share of the merges | 110 PUTs and 300 GETs | $1,800 |
| Lone writes | About 8 PUTs and 10 GETs each, if their folds are put off | 160 PUTs and 200 GETs | $2,300 |
| Cold opens, and membership | 325 GETs and 2 PUTs for each open with its download | 20 PUTs and 1,700 GETs | $2,000 |
| **In one zone** | | | **$22,000** |
| Between three zones | Two thirds of requests are forwarded to another zone: 6 KB a query and 3.3 KB a row (A). Each busy namespace feeds a follower there. | 140 MB a second | $7,400 |
| **In three zones** | | | **$29,400** |

The machines and the storage alone take up the aim. `--log-put-budget 10` would save about $2,300, and add 30 ms to the
median write. Replies with a kilobyte of text for each row would add $7,000 of traffic. Queries that favour namespaces
of a million rows would need two to six times the nodes. If *all* data is in use, memory calls for 26.

## What breaks first
1. **More data in use than the cache disks hold.** The busiest namespaces stay fast, and the rest
   [read their rows from the bucket](../docs/operating/caches.md). One node of an earlier build served only about 300
   such queries a second (M), and each 1% of the reference load that is served so costs $9,000 a month in GETs. At
   [the 94 GETs](promise-checks.md#checked-by-hand-again) that such a query made at `9fc89dfd`, that is $20,000 (E). An
   empty node that gets more than that times queries out until it is warm.
2. **Indexes that do not fit in memory.** Compressed vectors stay longest, and take 110 bytes a row at 768 dimensions.
   With room for only those, a query takes twice the CPU and reads (M). Without them it reads about 10 MB for 130,000
   rows.
3. **Very large namespaces.** A search's cost [grows in proportion](../docs/search.md#what-a-search-costs) to
   the rows that match. With a busiest namespace of a million rows of 128 dimensions, four nodes on 32 cores
   [are full at 20,000 queries a second](../README.md#speed) (M).
4. **Warming.** A node warms at most about 500 MB a second, so a lost node's 0.7 TB in use takes its eight peers three
   minutes or more (E). Only busy namespaces have a second [replica](../docs/operating/replicas.md). A rolling restart
   moves everything twice, and a draining node gives up after `--drain-limit`.
5. **The bill for lone writes.** Nothing can be grouped with them, so they cost $45 a million or more. A thousand a
   second, each to another namespace, is $115,000 a month: batch them.
6. **The bucket's limits.** S3 allows about 5,500 reads and 3,500 writes a second for each prefix that it has
   partitioned. Ten times the load needs it to have split `namespaces/`, and puts up to about 2,000 reads a second on
   the one roster object. Neither has been tried on S3.
7. **A sweep after a crash** handles about four namespaces a second on each node (M). That delays purging, and no query.
