# What ingestion costs, and folding small tails late

## The problem
At half the headline's rate a query took as much CPU as at the full rate, so much of the cost had to be fixed. With no queries at all, nodes and indexers took 4.2 cores and made 614 PUTs a second.
The busiest namespace has nine tenths of the rows, and made a tenth of those PUTs. The rest came from 100 small writes a second to 999 other namespaces. Most of them got a fold two seconds later, then a merge, each with a swap of the head.

## The options
| | Why not |
|---|---|
| Always wait for minutes | A client that writes a little and polls for `up-to-date` would wait that long, on a node with nothing to save. |
| Fold when queries have spent as much on the tail as a fold costs | A tail that nobody queries still needs a deadline, and compaction makes tails cheap to query. |
| One fold for many namespaces | Objects belong to one namespace, which erasure relies on. |
| **A budget for each node** | Chosen. Only the last was built. |

A node earns one prompt fold of a small tail a second, and can save up 32. Beyond that, a tail under 1 MiB waits until it has 64 entries or is two minutes old. It does not wait:

- longer than a 32nd of its time to purge, since hidden rows are dated when their fold is published;
- if a client has read the namespace's metadata since the tail began, or a purge or a release is waiting;
- if an earlier owner wrote it, so that changes of owner cannot put a fold off for ever;
- if the node's backlogs have an eighth of their memory.

The price is a longer replay after a crash. A tail of more than three entries takes one more round trip, and more namespaces have one.

## Compacting the tail
A query pays about a microsecond for each chunk. So four small chunks are rebuilt as one, then four of those, up to 128 KiB. Sixty-three entries of ten rows are then nine chunks.
The entries' own chunks stay, because a fold may end inside a compacted one, and followers append them again. The copies are charged to the backlog, and tails over 4 MiB get no new ones.
A small write makes a tenth more allocations for it. The busiest namespace's entries of 450 rows are not compacted: by estimate that would add 10 ms to a commit, which queries on followers wait for.

## Results
Two clusters ran side by side on a busy machine, with `freshet bench headline --rows 600000 --largest 150000 --query-rate 0`. The second also has the [longer purge delay](allocator.md). One run.

| | PUTs; GETs a second | Nodes' cores | Indexers' cores | Write amplification |
|---|--:|--:|--:|--:|
| Before | 614; 1,291 | 2.80 | 1.35 | 6.9 |
| After | 278; 905 | 2.54 | 0.82 | 6.0 |

## What stalls queries
We listed the stretches of 2 ms or more in which one thread's samples showed the same work, in profiles of ten seconds.

- **Zeroing huge pages:** 264 times on network and query threads, for up to 11 ms. That cluster was still warming for part of the profile. See [the allocator](allocator.md).
- **Freeing a folded tail:** 2 to 6 ms at each publish, for whoever dropped the old snapshot last. Queries did a third of all the freeing. The replica now keeps that snapshot for 50 ms, and drops it on the write lane. The effect on the p99 was not measured.
- Looking ids up for a publish takes up to 12 ms, but on the write lane, where no query waits for it.

## Wrong guesses, and what is left
We expected the cost in indexing chunks on each replica, and in fetching and checking segments. Together those are 0.27 cores, and the keeper's passes over a thousand namespaces 0.02.
Most of the 2.5 cores go to handling 4,100 requests a second, calling the bucket and waking threads. No function of the write path reaches 1% of a node.
