# The order of tiles, and what a search of millions of real rows costs

## The problem
[The last attempt](cheaper-search.md) had no large set of real rows. The aims were a third of `78f40ed8`'s CPU on 4 million of them, half under filters of 10% and 1%, and less for the headline.
**The halves are met. The third is missed, at 45%. The headline's searches gained nothing that a clock shows.**

*Law* is 4.2 million runs of 32 words from opinions and statutes, embedded in 512 dimensions by `potion-retrieval-32M`, in four segments. It has four kinds of query, at top 10.
`benchmarks/legal_rows.py` makes a like set, from the opinions alone. The *mix* is `search --mix 6800`.
Times are CPU time under `FRESHET_SIMD=avx2`, on an Emerald Rapids at a load of 40 to 80. Variants took turns in one process, and agree to 3%. Counts are exact.

## Results
The three builds ran at the same time on one core, with 100 queries. Times are in ms.

| Law | `78f40ed8` | Before this page | Now | Lines of signs; codes |
|---|--:|--:|--:|---|
| No filter | 11.3 | 5.5 | 5.1 | 444,000; 114,000 → 349,000; 39,000 |
| 10% | 10.6 | 5.1 | 5.0 | 292,000; 117,000 → 214,000; 60,000 |
| 1% | 5.2 | 2.3 | 2.3 | 0; 72,000 → 0; 50,000 |

With AVX-512 the last two builds took 4.4 and 4.1 without a filter, and tied under both filters. The mix took 201 and 202 µs under AVX2, and 192 and 189 with AVX-512.

With all 800 queries and no filter, recall is 0.9996. Passages take 4.5 ms, questions 2.8, names 4.0 and rare words 6.5.

On the 21 sets of `benchmarks/search_recall.sh` no recall was under 0.999, warm or cold. That run came before the last change to the straight scan, which drops only rows that it has measured.

## The roofline
On this machine a line of memory costs 6.3 ns in runs and 10 scattered. Seventeen ways to prefetch a tile were tried on memory alone: by line, by plane and in bursts of 4 to 64 lines,
into either cache, from 32 to 3,200 lines ahead. None beat the one in use. So law's signs need 2.2 ms and its codes 0.8, which is already 27% of the old build's time.
Sifting and scoring take 73% of a search, and run within a fifth of those prices.

A line of 512 rows reads 43 planes, and leaves about four rows. Telling one row from 512 takes at least nine bits of each, and a sign at a cosine of 0.55 carries about half a bit before any margin.
So no test of a bit for each row can save even half.

In the mix, sifting and scoring are 37%, measuring rows 11% and filters 9%. No other function has over 4%. A node under the headline's writes had the same profile, so its tail and its small segments hide no large cost.

## Each change by itself
Each line adds to the one before.

| Change | Law, no filter: ms; signs; codes | The mix: signs; codes; rows measured |
|---|---|---|
| None | 5.39; 367,000; 50,400 | 5,330; 4,018; 66 |
| A straight scan is judged by the radius after a batch, and not before it | the same | 5,330; 4,022; 62 |
| The tiles of all segments take turns, the nearest first | 5.17; 344,000; 48,100 | 5,236; 3,980; 62 |
| The first clusters are chosen for all segments together | 4.89; 349,000; 39,200 | 5,248; 3,917; 62 |

Segments whose codes are on disk or in the bucket keep their stored order and their own first clusters. At first only large ones did, and cold searches of unequal groups took 3.0 rounds for 2.9.

### False starts of the straight scan
These had been invisible, since the benchmark did not say that its blocks were in memory, and so never scanned. A node did. A scan began when a third of a batch passed their codes, which is common among
the few rows that a sieve leaves in a near tile. Putting that tile first made it worse: real passages became a third slower. The rows that pass are now compared with the matches before the sieve.

| Rows measured in full | Before | Never scanning | Now |
|---|--:|--:|--:|
| 100,000 real passages, top 100, away from the query | 2,103, in 1.6 ms | 592 | 592, in 0.9 ms |
| Unequal groups, no filter; away | 1,796; 8,644 | 701; 2,393 | 701; 3,771 |
| Near copies of three rows, which need the scan | 28,700, in 4.2 ms | 22,900, in 8.2 ms | 28,700, in 4.4 ms |

Scans that start short and grow spared a tenth more rows of the unequal groups, but cost the near copies 15%.

**Forks now share one heap of distances.** They had shared the least of their own limits, which is the radius of the best segment, and not that of all. Only a test shows this one: no search on several threads was timed.

## What did not help
| Idea | Result |
|---|---|
| Knowing the final radius beforehand, which bounds all such ideas | Law 24% before these changes, nearly all for names and rare words. The mix 5% |
| A cheap first pass at a hopeful radius, to come near that | Not built. A query whose radius is truly wide would pay for both passes, and filters away from the query are such |
| One bit for a group of rows: "any of these four is large here" | By arithmetic, 3 times fewer lines at a cosine of 0.75, where few are read anyway, and half as many again at 0.55 |
| Sifting against the query less some other multiple of the mean | Simulated on law: 7% fewer planes at best with exact lengths, and none with a bundle's bounds |
| A third line of bounds; finer steps and no margin for the query's rounding | Simulated: 1%; 6% of the planes |
| Expecting rows to spread by 0.05, and not 0.09; dearer codes in the schedule | 20% fewer signs and 27% more codes; the reverse. No time either way |
| 2.1 deviations, and not 2.3 | 7%. It was not checked on the hardest data, so it stays out |
| Prefetching the look-ups of a tile's codes while it is sifted | None |
| Listing up to one row in 64, or in 16 | None |

## Only the nearest clusters
`cluster_share` uses the same order, and drops the clusters beyond a distance. [The manual](../docs/api/queries.md#searching-only-the-nearest-clusters) has its recall.
Passages need a fifth of law's clusters for 0.96, which saves only 40%: the nearest 2% of the clusters yield a third of all the codes that are scored, and every centroid is still measured.
By these figures, 15 ms at a recall of 0.95 on 100 million rows is out of reach, unless the share that is needed falls tenfold with the rows. That was not run.

The share is of all segments' clusters together, since the segments of a large merge are regions. So such a search does not fork. At least `top_k` clusters with a match stay, which keeps the answer full.

## Two thousand segments
400,000 rows of 64 dimensions, with ids that count up. No segment has a sieve at 200 or more.

| Segments | 20 | 200 | 2,000 |
|---|--:|--:|--:|
| Opening without a checkpoint, ms | 126 → 0.1 | 1,390 → 1.4 | 17,800 → 100 |
| Opening with one, ms | 0.1 | 0.1 | 4 |
| Adding an entry of 500 rows, µs | 148 → 97 | 544 → 116 | 4,430 → 198 |
| A follower takes a new list of segments, ms | 0.1 | 0.1 | 3 |
| That list in the head, KB | 6 | 55 | 504 |
| A search under a filter of 1%, ms | 0.3 | 1.3 | 9 |

The arrows are one change: ids are not looked up in a segment whose own all lie to one side. **Random ids gain nothing,** and are still looked up in every segment. The head still lists every segment.
A search pays about 5 µs for each, which is a thousandth of what a full segment takes. Merging and purging were not measured.

**A spread namespace tested every row for `same: sentence`,** because a part skipped [trying the best rows first](every-feature.md). So did a query across namespaces, and every other filter that reads rows. Now only a part that follows another's cursor skips it.
On 40,000 texts in a debug build, ten rows then took 82 ms of CPU on one node and 221 over three, where it had been over 20 times as much. Each part still tests its own best 64.

## Not built
- **One radius across nodes, when rows are in memory.** Parts that are alike each have about the same radius, so sending the nearest part's saves little. Only the union's is tighter, and that needs the parts to talk while they search.
- **Dividing one segment among threads.** In the headline's slowest queries, search was a twelfth of the time.
