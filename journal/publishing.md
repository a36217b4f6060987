# Folding, merging and publishing

## The problem

Indexers may die, hang or repeat themselves, yet the index must advance every second or so on a busy namespace, with no
moment at which a query is slow or sees a row twice.

## Only the owner publishes

If indexers swapped the head, they would race the owner and each other, and the owner would have to poll to find out. So a
job only writes an object under a fresh name. The owner loads it into its cache, swaps the head, and then swaps the
snapshot; queries never wait for any of it. Finished jobs go into one swap together.

Jobs are calls from the owner, not a queue in the bucket. The owner already knows what needs doing, a queue would cost two more
round trips, and after a takeover the successor works it all out again from the head and the log.

A merge is sent the owner's bitmaps of hidden rows. So it needs no comparison of ids, and can drop rows that segments outside
it, or the tail, have replaced. Tombstones are kept only while an older segment has a hidden row.

## How eagerly to merge

A segment is merged with all after it when there are enough of them and they outweigh it. Simulated for 600 folds of 5 MB on top
of a 500 MB segment:

| Newer segments needed | Their weight, as a share of its | Segments: mean, most | Times each row is rewritten |
|--:|--:|---|--:|
| 3 | 2 | 6.2, 12 | 3.6 |
| **2** | **1** | **5.0, 9** | **4.7** |
| 1 | 1 | 4.7, 9 | 4.9 |
| 2 | 1/2 | 3.8, 6 | 7.0 |
| 1 | 1/4 | 2.9, 4 | 10.7 |

*The program behind this table is not in the repository. `steady_ingestion_keeps_segments_few_and_rewriting_logarithmic` checks only
the chosen rule, on other sizes.*

We had guessed that the chosen rule would keep to eight segments; a test of it found nine. Four segments cost a query about
45% more than one ([clustering](clustering.md)), so a step down the table might save the hot namespace a tenth of its search for half
as much indexing again. On the headline those are about equal, and we did not measure it end to end. Once writes have paused for five
seconds the last row of the table applies, since a namespace is read for far longer than it is written.

## A surge

```sh
freshet bench surge --only surge --seconds 15 --warm-up 4 --node-flags "--backlog-limit 256MiB"
```

Offered 120,000 rows a second, the hot namespace lives at its backlog limit, and the machine (32 threads on 16 AMD cores) runs out of
CPU. One run of each:

| Backlog limit | Lanes at a lower priority | Hot p99 ms | Others' p99 ms | Rows a second accepted | Node cores |
|---|---|--:|--:|--:|--:|
| 256 MiB, about 450,000 rows | no | 2,458 | 1,753 | 61,000 | 22.6 |
| 256 MiB | yes | 418 | 162 | 86,000 | 21.3 |
| 128 MiB | no | 145 | 77 | 69,000 | 17.2 |
| **128 MiB** | **yes** | **100** | **28** | **62,000** | **17.5** |

The limit had been chosen for 768 dimensions, where it is 87,000 rows. We had assumed that bytes alone measure a scan, but filtering
and bounding cost the same for each row however short it is. So the tail is now also bounded at about 210,000 rows, and the search,
write and indexing threads yield to the async ones. The price is a quarter of the peak ingest rate of one namespace of short vectors.
