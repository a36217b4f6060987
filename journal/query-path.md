# From the baseline to the headline

How the warm query got fast, in the order that the bottlenecks showed themselves. The figures are from `freshet bench headline`
on a machine of 32 threads (AMD EPYC) that ran nothing else, unless they say otherwise.

## The baseline could not take the load

Every part had looked fast alone, and a twentieth of the headline ran with a p99 of 4 ms. At full size the baseline answered 320-450
of the hot namespace's 2,670 queries a second, on 21-23 cores, and took a fifth of its writes or less.

| Step | Hot queries answered a second | p99 | Node cores |
|---|--:|--:|--:|
| Baseline, `5a5a395` | 318-449 | miss | 21-23 |
| Fair admission and bitmap filters, `6562d86` | 770-1,065 | miss | 27 |
| Narrow codes, adaptive probing, shelves, multiplexed links, `e337c90` | all | 7.0 ms, and 35.8 in a run that waited for its host's CPUs | 13.1-14.4 |
| The same with link-time optimisation | all | 8.6 ms | 12.5 |
| `85c17f6`, three runs | all | 7.4-8.5 ms | 12.2-12.9 |

The second row fixed the wrong thing first: it protected the other namespaces and the writes, but a hot query still cost
about 20 ms. The cause was the probe budget. Each segment contributed twice its calibrated budget, in bytes, whatever the filter.
[vector-codes.md](vector-codes.md) and [fitted-stopping-rule.md](search-effort.md) tell how that went down.

## Looking blocks up cost more than scoring them

After that, the largest entry in the profile was the memory cache: 10.6% of the nodes' CPU, against 8% for the scoring kernels. A query
looks up dozens of blocks, and each look-up took a shard's lock and a reference count. Those are atomic writes to lines that other cores
hold, and each waits for the last, so the cache misses of successive look-ups cannot overlap.

| Option | |
|---|---|
| Larger blocks | Fewer look-ups for codes, but a cold query would fetch megabytes for each full vector. |
| A cache for each thread | It holds evicted blocks beyond the limit, and full vectors are too many to hit in it. |
| Atomic slots with epoch reclamation | Needs `unsafe` outside the kernels. |
| **A shelf: an immutable table of a segment's blocks, dropped when any is evicted** | A reader borrows from it with plain loads. |

Only the last was built. Look-ups fell to 4% of the profile (Intel machine, shared). One reader in sixteen is refused the shelf, so that the
cache still sees what is in use. The gain is only for segments wholly in memory.

## What is left

The profile is now flat. Search is half: the kernels 11%, compiling and evaluating filters 17%, shortlist and re-ranking 6%, reading
documents 3%, the tail 4%. The other half is HTTP, the hop to the owner, and waking threads. Filters that exclude the query's
neighbourhood are 3 of the 17 classes and over half of the hot namespace's search time.

[request-overhead.md](request-overhead.md) tells what was tried on the other half.

## Shared passes

Queries share a pass only over a tail of 16 million numbers or more. The usual tail stays in the processor's cache, where sharing
saves little ([tail-scan.md](tail-scan.md)) and would put queries in line behind each other. No query waits for company. Two passes
may run part-full, and every eighth waiting query starts another, so the cores used follow the load.
