# Partial answers, and one query over many namespaces

A lawyer who searched a client's 50 matters had to send 50 requests and merge the replies. In a review that took 0.24 s warm, and the merged keyword results shared only 48% of their top ten with
those of one namespace that had the same rows. BM25 weighs a word by its rarity, the matters differed in topic, and so each scored on a scale of its own. No client can mend that, nor merge a percentile or a count of distinct values.
A namespace that is spread over nodes needs the same merging, so it is written once, in [`search/query/partial`](../crates/search/src/query/partial/mod.rs), and knows nothing of where its parts are.

## What a part returns

| Query | Partial answer | Why the merge is exact |
|---|---|---|
| Distance, score or sort keys | Its first `offset + limit` rows: the id and the sort keys | The usual argument |
| Keywords | First the counts: documents, total length, and holders of each term | Integers are summed, so scores agree to the last bit |
| `limit.per` | The same rows, thinned, with their groups | Other parts can only push a row down, or out of its group. So one round is enough, though one namespace may need several searches |
| Aggregates | The unrounded total: an exact sum, a histogram or a set | Each was already independent of the order of rows |
| Groups | Its lowest `limit` groups | A group among the lowest of all is among the lowest of each part that has it |
| Fusion | Nothing of its own | Ranks are known only after merging, so the coordinator fuses |

Three things that look right are wrong:

- **Sorting the merged rows by distance.** An approximate search chooses a row by its *standing*, which is rarely more than its distance, so that its pages fit together. Sorting would put such a row on a page that was already served.
  The lists are merged by their heads, each in its own order, and only the final page is sorted.
- **Merging by the score that is shown.** A score that reads an integer beyond 2^53 is ranked by more digits than a float has. Such hits carry four floats.
- **A cursor of distance and id.** Matters that are branches of one another tie in both. The cursor names its namespace, and later namespaces treat it as inclusive.

## Choices

| Question | Chosen | Lost, and why |
|---|---|---|
| Keyword counts | A step of their own | Scoring by each part's counts is the 48%. Fusing by rank gives no scores. Counts remembered from earlier queries are stale |
| One snapshot for all steps | The node keeps it under a random token, charged to the key, until released or for a minute | Naming a position in the log: under ingestion it has nearly always passed by the next step. A token for each *query* would let a late duplicate of the first step swap the snapshot |
| Finding the winners again | By their place, which the part remembers | By id, which costs a cold part further rounds. It remains for `limit.per` and several sort keys, whose searches return no places |
| Blocks that a cold step fetched | Kept for the next step, up to 2 MiB | An id is stored with its row's attributes, so the last step would wait for the bucket to read the same records again |
| Messages | One for each part, through the ordinary router | One for each node would need its own way to find owners, wait out takeovers and watch long searches |
| Schemas | The union, and a 400 only for a difference that the query relies on | Refusing any difference: one matter with an odd `notes` column would shut all its client's searches out. To find out, the query is bound again with the doubtful settings withdrawn, so no second list of what a query reads can fall out of date |
| A prefix that matches nothing | 404 | An empty answer hides a typing error |
| Followers | Not asked | A hedged first step would leave a snapshot on a node that the coordinator never hears from. Asking one replica without a hedge would do, and is not built |

These were decided by reading. Only the chosen designs were built.

## Figures

These are the queries of `benchmarks/across.py --dimensions 128`: top 10 with a text, under a filter that half the rows pass. Four nodes had four threads each, and the bucket took 100-200 ms.
The machine's 32 cores were shared with several builds. The namespaces were copies of one, with 128 dimensions and not 768, for lack of memory.

| Warm; p50 in ms | Vector | Keywords | Hybrid | Count by groups |
|---|--:|--:|--:|--:|
| 50 of 130,000 rows | 7.7 | 12 | 14 | 27 |
| The same: CPU of all nodes | 28 | 51 | 64 | 281 |
| 1,000 of 100 rows | 42 | 63 | 66 | 45 |

| Released, with empty caches; two queries each, in ms | Vector | Keywords |
|---|--:|--:|
| One of 130,000 rows | 530 | 540 |
| 50 of 100 rows | 410 | 410 |
| 50 of 130,000 rows | **2,900** | **3,000** |

The steps add no round trip: the owner's dry run fetches for all of them while the namespace opens. But 50 large cold ones miss the target of four round trips, through bytes.
Opening reads a namespace of up to 64 MiB whole, which is best for one. These had 62 MB each, so the query moved 3.1 GB. To read less deeply while many are opening is the thing to try: see `ranges_to_open`.

By `prefix`, the same warm queries took 3.5 s. Nearly all of that is the listing, each request of which takes the emulator ten times as long as any other.

Under a load average of 100, and with no priority over it, the warm vector query took 25-50 ms. All 16 threads took part, so we had wrongly suspected the dispatch.

### At 768 dimensions

A part is now read whole only up to 4 MiB. These are 50 namespaces of 130,000 rows, or 12 GB, on the same four nodes and a machine with a load of 150.

| ms | Vector | Keywords | Hybrid | Count by groups |
|---|--:|--:|--:|--:|
| Warm: p50; p90 | **7.9**; 12 | 11; 15 | 12; 15 | 5.9; 8.0 |
| Released, with empty caches: each query | 980, 530, 660 | 740, 950 | 990 | |
| The same with a bucket of exactly 300 ms, in round trips | 3.6 | **6.7** | **7.4** | |

The warm target of 30 ms is met. A cold query moves 0.9-1.7 GB, and comes near its four round trips only without keywords. On nodes that had just started, the first vector query took as long as 11.
Those remember no head, and their windows for reads are still small.

Parts were opened as for a vector search whatever the query. Those of a query with keywords now read their indexes beside the claim, as one namespace does. We expected that to meet the target, and it did not.

| Each query's time, in round trips of 300 ms | Before | After, in a debug build |
|---|---|---|
| Five namespaces: keywords; hybrid | 3.2; 4.3 | 2.9; 3.3 |
| Fifty: keywords | 4.6, 6.7, 11 | 5.0, 7.1, 8.4, 13 |
| Fifty: hybrid | 5.1, 7.4, 10 | 5.7, 6.1, 6.2, 9.7 |
| Fifty: vector, which the change leaves alone | 3.6 | 4.3, 4.8 |

So the chain of requests is short enough, and fifty are bound by their 1-2 GB and 2-8 s of CPU. A query of keywords alone still reads every part's codes, which is the next thing to save.

## How a spread namespace should use this

This was the plan. [What was built](spread-namespaces.md) differs: holders follow no log, and keep nothing for a query.

- A part is a `Snapshot`, so a holder's part is one with only its segments, and the owner's has the tail. `Seat::number` may be anything, since ids are unique, and `follows_cursor` is false.
- The owner coordinates. It proves its snapshot fresh once, and its first step names the position and the segments that the holder is to search. The holder waits until it has applied that position, and must hide exactly the rows that were hidden *at* it: a later overwrite is in no part.
  That is one more optional field of `Step`, beside `handle`. Later steps, `HeldParts` and `Release` serve as they are.
- All parts have one schema, so nothing needs the joint one.
- Here a lost part restarts the query, since a new snapshot would change the counts. There the coordinator's snapshot defines every part, so it can give a lost or slow one to another node and keep the rest. It must then merge each part just once.
- `Partial::merge` is associative, so a node with several parts may merge them before it replies. The property tests do that at random.
- No bound passes between nodes. If that costs too much, search the part with the nearest centroid first, and send its last distance with the other steps.
