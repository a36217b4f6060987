# Freshet and LanceDB on the same bucket

This page is history: "now" means the commit named, or `998813d` at the latest. The present figures are in [docs/performance.md](../docs/performance.md).

```sh
cargo build --release
pip install lancedb==0.42.1 aiohttp numpy
python3 benchmarks/against_lancedb.py --vectors rows.npy --queries queries.npy
```

[The script](../benchmarks/against_lancedb.py) drives both systems from one Python loop, against our emulator at 100-200 ms a
request. The data is 200,000 128-d embeddings of legal text. A query asks for the ids of the nearest 10 among the 10% of rows
with a given tag. Freshet is one node and one indexer with default settings; LanceDB is the open-source library.

| | Freshet | LanceDB at its best |
|---|---|---|
| Strongly consistent warm query, p50 / p99 | **0.9 / 1.5 ms** | 493 / 647 ms |
| Cold query, p50 | **844 ms** | 2,673 ms |
| Batches of 10 rows a second, 256 writers | **1,122** | 76 in log mode, where another client misses acknowledged writes |
| The same with 16 writers, visible to all | **74** | 1.3 |
| Rows a second in batches of 10,000, 4 writers | **80,666** | 8,869 |

The gap is in round trips, not in search speed. LanceDB lists its versions twice for each strong query and reads the ids from the
bucket, and each of its commits takes seven or more requests. It is an embedded library with no server to run, and this compares
only what Freshet was built for. Its commercial edition has a cache for row data, and was not measured.

## How LanceDB was set up
- Three kinds of vector index, each at the least effort (partitions probed, or graph candidates) that reaches recall 0.97.
  Freshet's default gave 0.976. A bitmap index on the tag, and a B-tree on the id for upserts.
- Index and metadata caches large enough for everything, and every index prewarmed. More threads than its default, for a distant bucket.
- `read_consistency_interval=0` is its strong consistency. Its opt-in log mode (`enable_rte`) is measured apart.
- The emulator normally makes listings ten times slower than reads. That is turned off here: with it, LanceDB's strong query took 3.3 s.
- Cold means a new session that opens the table, or a restarted node with an empty disk. Neither includes starting the process.

## Queries

| Case | n | p50 ms | p99 ms | Bucket requests each | |
|---|---|---|---|---|---|
| Freshet: warm | 100 | 0.9 | 1.5 | 0.0 | recall 0.976 |
| Freshet: cold | 7 | 844.3 | 983.3 | 58.3 | requests include the node's start |
| LanceDB IVF_FLAT: warm | 100 | 544.6 | 660.2 | 4.7 | recall 0.976, effort 38, 200 partitions |
| LanceDB IVF_FLAT: warm, consistency off | 100 | 222.1 | 331.9 | 2.6 |  |
| LanceDB IVF_FLAT: cold | 7 | 2,870.9 | 3,105.9 | 132.4 |  |
| LanceDB IVF_SQ: warm | 100 | 594.9 | 780.3 | 4.7 | recall 0.971, effort 48, 200 partitions |
| LanceDB IVF_SQ: warm, consistency off | 100 | 233.3 | 315.6 | 2.6 |  |
| LanceDB IVF_SQ: cold | 7 | 2,672.7 | 2,777.4 | 210.6 |  |
| LanceDB IVF_HNSW_SQ: warm | 100 | 492.8 | 646.9 | 4.6 | recall 0.973, effort 12, 1 partitions |
| LanceDB IVF_HNSW_SQ: warm, consistency off | 100 | 187.4 | 222.7 | 2.6 |  |
| LanceDB IVF_HNSW_SQ: cold | 7 | 2,985.5 | 3,236.6 | 28.3 |  |
| Freshet: after writes | 100 | 0.6 | 0.8 | 0.0 | sees a write just acknowledged |
| LanceDB: after append, writer | 15 | 831.8 | 918.5 | 67.5 | sees a write just acknowledged |
| LanceDB: after append, other client | 15 | 804.3 | 976.9 | 68.5 | sees a write just acknowledged |
| LanceDB: after upsert, writer | 15 | 863.0 | 995.1 | 61.3 | sees a write just acknowledged |
| LanceDB: after upsert, other client | 15 | 789.1 | 909.4 | 62.3 | sees a write just acknowledged |
| LanceDB: after log-mode, writer | 15 | 1,716.1 | 1,817.3 | 26.1 | sees a write just acknowledged |
| LanceDB: after log-mode, other client | 15 | 1,384.2 | 1,541.8 | 10.4 | MISSES a write just acknowledged |

"After" is straight after the small writes below, without `optimize()`, which LanceDB leaves to its user.

## Writes
Each case is writers x rows in a batch, in a closed loop for 15 s. Freshet's rates are bounded by the number of writers.

| Case | n | p50 ms | p99 ms | Bucket requests each | |
|---|---|---|---|---|---|
| Freshet: upsert, 1 x 10 rows | 92 | 162.8 | 238.7 | 2.5 | 6.1 batches/s, 61 rows/s, 0 failed |
| Freshet: upsert, 16 x 10 rows | 1107 | 203.6 | 802.0 | 0.5 | 73.5 batches/s, 735 rows/s, 0 failed |
| Freshet: upsert, 256 x 10 rows | 16977 | 222.3 | 332.2 | 0.1 | 1,122.2 batches/s, 11,222 rows/s, 0 failed |
| Freshet: upsert, 1 x 10,000 rows | 45 | 303.3 | 354.8 | 21.1 | 3.0 batches/s, 29,535 rows/s, 0 failed |
| Freshet: upsert, 4 x 10,000 rows | 124 | 432.6 | 668.6 | 21.6 | 8.1 batches/s, 80,666 rows/s, 0 failed |
| LanceDB: append, 1 x 10 rows | 12 | 1,331.5 | 1,428.4 | 8.0 | 0.8 batches/s, 8 rows/s, 0 failed |
| LanceDB: append, 16 x 10 rows | 41 | 4,126.7 | 23,678.0 | 19.9 | 1.3 batches/s, 13 rows/s, 3 failed |
| LanceDB: append, 1 x 10,000 rows | 9 | 1,498.7 | 1,712.9 | 8.0 | 0.6 batches/s, 5,539 rows/s, 0 failed |
| LanceDB: append, 4 x 10,000 rows | 19 | 1,575.7 | 18,876.5 | 11.4 | 0.9 batches/s, 8,869 rows/s, 0 failed |
| LanceDB: upsert, 1 x 10 rows | 8 | 1,930.1 | 2,125.0 | 14.5 | 0.5 batches/s, 5 rows/s, 0 failed |
| LanceDB: upsert, 16 x 10 rows | 39 | 5,045.3 | 24,012.3 | 40.2 | 1.0 batches/s, 10 rows/s, 2 failed |
| LanceDB: upsert, 1 x 10,000 rows | 6 | 2,657.5 | 2,931.2 | 65.0 | 0.4 batches/s, 3,569 rows/s, 0 failed |
| LanceDB: upsert, 4 x 10,000 rows | 11 | 4,085.4 | 11,429.5 | 76.7 | 0.6 batches/s, 6,256 rows/s, 0 failed |
| LanceDB: log-mode, 1 x 10 rows | 13 | 1,169.0 | 1,274.9 | 7.0 | 0.9 batches/s, 9 rows/s, 0 failed |
| LanceDB: log-mode, 16 x 10 rows | 166 | 1,440.2 | 1,945.1 | 6.3 | 10.2 batches/s, 102 rows/s, 0 failed |
| LanceDB: log-mode, 256 x 10 rows | 1296 | 3,212.4 | 4,944.8 | 6.1 | 75.5 batches/s, 755 rows/s, 0 failed |
| LanceDB: log-mode, 1 x 10,000 rows | 3 | 5,391.6 | 6,268.5 | 7.0 | 0.2 batches/s, 1,804 rows/s, 0 failed |
| LanceDB: log-mode, 4 x 10,000 rows | 6 | 19,867.1 | 26,015.5 | 8.0 | 0.2 batches/s, 1,646 rows/s, 0 failed |

## Doubts
One run of each part (`--only`), on a shared machine with a load average of 50 to 160; LanceDB's parts ran at the busier end.
Its warm queries and small writes are bound by round trips, and took as long on a quieter machine with another store (480 ms for a
strong query, 1,259 ms for an append). Its cold queries and large batches use real CPU, and may be understated: a run of Freshet
at the busier end gave 1,637 ms cold, 340 batches a second from 256 writers, and 14,214 rows a second in large batches.
Samples are small, so p99 is near the maximum.
