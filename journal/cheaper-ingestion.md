# Cheaper ingestion

## The problem

A batch of 2.5 rows of 128 dimensions took 450 to 780 µs of CPU, by the load beside it, and a row of a bulk load 360 to 460. The aim for both was 150.

## Where it went, and the least

These are profiles of the release build of `09e5dc34`, on five cores of a crowded Zen 4. The first is of
`freshet bench headline --rows 600000 --largest 400000 --namespaces 200 --query-rate 200`, without its searches. The least times are estimates.

| µs a batch | Then | Least | The least is |
|---|--:|--:|---|
| Sockets, HTTP, keys, forwarding and wake-ups | 150 | 35 | Five messages, and part of a wake-up |
| Parsing, binding and freeing | 35 | 5 | 2 KB at 500 MB/s |
| Sequencing and receipts | 15 | 3 | |
| Requests to the bucket, on nodes | 50 | 15 | 750 a second, most of them for the small namespaces |
| Encoding, the tail and hiding rows, on owner and followers | 24 | 8 | |
| Indexers: finding each row's [home](own-vector.md) | 52 | 8 | 450 centroids at 2 ns, in each of five passes |
| Indexers: columns | 31 | 5 | |
| MD5 | 29 | 1 | A CRC |
| Indexers: all else | 85 | 40 | |

**No function outside the indexers reaches 1.5% of the whole.** A row is rewritten about five times, so whatever a build wastes counts five times over.

**A build without link-time optimisation misleads here.** It calls `Zip::new` inside the kernels' loops, which made k-means seem three times as dear as it is.

## The changes

| Change | Why it is cheaper |
|---|---|
| **Homes for eight rows at a time** | Each row scored its 400-750 centroids by itself, with a search's kernel. The panel of k-means now takes codes of any width, and adds and clamps as a search does, so it has the very same bits. `freshet verify` still checks with the search's own code |
| **Columns in one pass** | Half of their time was `memcmp`, in sorting strings that lie all over memory and are mostly the same few. Each string now gets a number from a hash table as it is read, and only the distinct ones are sorted. The tail's columns share that code |
| **A row's bytes at once** | serde wrote each cell's bytes one at a time, a kilobyte of text included |
| **A CRC in place of MD5** | It is the default on Amazon S3, and a setting elsewhere, since not every store that speaks the protocol checks it. The check at start tries whichever digest is in use. Such a PUT is also signed once, and not twice |
| **Merging as in a surge while few search** | A surge was known only by a backlog of 96 MiB, which `freshet import` never makes, nor a small node. Each row was then merged five times or more, to keep segments few for queries that nobody sent. Where searches take under a twentieth of a core, 8 MiB is now a surge |
| **Parquet's vectors by column** | The library's row reader made a value of each number |

## Results

**The aim was missed.** Indexers take about two fifths less for the same builds, and a node's share of a small batch has hardly changed.

The machine's load was 60-80, and whole runs of the headline differed by more than any change. So each change is given against the coding of rows, which did not change,
in one profile before and one after. The later build had link-time optimisation only within `vector` and `search`, which counts against it.

| Indexers' time, with coding the rows as 1 | Before | After |
|---|--:|--:|
| Homes | 3.2 | 1.1 |
| Columns | 1.9 | 0.9 |
| The digests of uploads | 1.6 | under 0.1 |

| `bench bulk-load --rows 150000 --nodes 1 --indexers 2`, in turns on five cores | Rows indexed a second | µs a row until indexed: node; indexers | Until merged, in all |
|---|--:|--:|--:|
| Before | 13,900; 13,500 | 106; 104. 108; 106 | 329; 275 |
| After | 14,600; 16,800 | 91; 80. 91; 83 | 254; 269 |

The last column follows the number of merges, which varies: the write amplification was 8.7 and 7.1 before, and 8.6 and 8.7 after. That load counted as a surge already.
About half of the indexers' time came after the last write, when merges ran beside each other and their outputs were merged again. So such a merge now waits for a running one that it would be merged with. Its gain has not been measured.

| `freshet import` of 60,000 such rows from Parquet, one run each, with MD5 | Rows a second | µs a row: the import; node; indexers |
|---|--:|--:|
| Before | 5,300 | 108; 139; 209 |
| After, with 8 batches in flight as before | 5,400 | 22; 139; 162 |
| With 24, which is now the default | 11,300 | 25; 141; 166 |

## Which indexer gets a job

In a load of 51 million rows on 20 machines, one namespace's folds took 15-20 s each while the indexers were busy with others, and it got only 3,500 rows a second.
A job went to an indexer at random, and waited there behind all that the same key had queued.

An indexer that cannot start a job at once now says so, with the length of its line. The owner asks up to four, and then waits at the least busy. In each line a key's namespaces take turns.
Counting one's own jobs at each indexer would need no message, but a node sees only a small part of a large cluster's jobs. **This has a test, and has not been measured on many machines.**

## What lost, or was not built

- **Merging less eagerly under steady writes.** By a model of 10,000 overwrites a second into a million rows, waiting until a merge triples a segment takes the rewrites from 5.0 to 3.7, and the segments from 6.1 to 6.9.
  That would save about 15 µs a batch, and charge every query of the busiest namespace for it.
- **A patch that leaves its vector out of the log.** A fold would need the older segments, and so would a replay, a follower, a restore point and a backup. The log's one simple rule is that an entry needs no earlier data.
- **Indexing the tail's text only when a query asks.** It is a third of a node's time in a bulk load. But the first keyword query would then pay for the whole backlog, which is two or three seconds.
- **Imports that bypass the log** were not built. They remain the only way to 150 µs a row, since the node alone takes 90.
