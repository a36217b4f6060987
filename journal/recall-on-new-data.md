# Recall on new kinds of data

Someone who had not written the search invented these kinds to break it. Each cell is the mean recall of 40 queries at top 1, 10 and 100, on real processes,
against brute force in numpy. A tie is no miss. The metric is cosine unless it says otherwise. The build has the fix of [lucky_estimates](bugs/lucky_estimates.md), which this work found.

| Rows | First queries | Uncached | Follower | Beside writes | Filter of 30% | Filter of 3% | Fused |
|---|---|---|---|---|---|---|---|
| 60,000 × 512 in a narrow cone; queries far outside it, and stored | 1 / .968 / .980 | - | 1 / .972 / .980 | 1 / .980 / .987 | 1 / .980 / .990 | 1 / .997 / .999 | 1 / .972 / .980 |
| 20,000 × 1,023, all but equally far, beside one near row | 1 / 1 / 1 | 1 / 1 / .999 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 10,000 × 2,049 of noise, `f16` | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 24,000 × 511, copies of 200 with jitter from 0.001 to 0.1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 24,000 × 513, copies of 2,000; unrelated queries; Euclidean | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 40,000 × 255, norms from 0.001 to 1,000; Euclidean | 1 / 1 / .999 | 1 / 1 / 1 | 1 / .997 / .999 | 1 / 1 / .999 | 1 / 1 / .999 | 1 / 1 / 1 | 1 / 1 / .999 |
| 40,000 × 257 on six shells, queries near the origin; Euclidean | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 50,000 × 127 with heavy tails, `i8`; Euclidean | 1 / .997 / .997 | 1 / 1 / .998 | 1 / 1 / .998 | 1 / 1 / .999 | 1 / 1 / .998 | 1 / .997 / 1 | 1 / .997 / .997 |
| 16,000 × 1,025 with six entries each, `i8` | 1 / 1 / 1 | 1 / .997 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 60,000 × 65 in three tight and distant clumps, `f16`; Euclidean | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 10,000 × 2,047 smooth curves, `f16`; noisy queries | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 100,000 × 15, cubes of noise | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |

- *Uncached* is a node with 8 MiB of cache and no disk. For the second, and the fourth to seventh kinds, it had 20 queries. A dash is a run that was stopped for time.
  The first kind makes a search read most of its rows from the bucket, and one of those queries [got a 503](bugs/long_cold_query.md).
- *Follower* queries went to the second replica of a pinned namespace. Followers counted 82 to 119 of each 120, but only 14 for the first kind and 16 for the eighth.
- *Beside writes*, a client kept writing random twenty-fifths of the rows again, with an indexer at work.
- *Fused* is `RRF` of the search and a query that matches nothing.
- The kind that broke the search is the first, at 300,000 × 127. It had 1 / .835 / .943 on its first queries, and now has 1 / .982 / .981.
  Before the fix, twelve more kinds (other cones, and two models' vectors side by side) had at least .963 on their first queries and under a filter.

## Segments that 2dae3d4 wrote

Twelve namespaces were written by that build, and searched by the new one with no indexer. They had 127, 512, 768, 896, 1,023, 1,025, 1,536, 2,049 and 3,072 dimensions.
Seven had their likeness in one end of the vector. The lowest recall was .988, at top 100.

## The reported recall

Among near copies a namespace reported 0.993 after 205 audits, and its six runs of 2,000 queries had from 0.990 to 1. The other namespaces had fewer than 200 audits.
In the table's runs, none reported more than 0.02 above the lowest true figure of its first queries.

## Large and cold

These ran on a release build without that fix, but for the last, on a machine with five times as much work as cores.

| Case | Result |
|---|---|
| Ten million rows of 33 dimensions; `--memory` of 512 MiB, 16 MiB of cache, no disk, a bucket with no delay | Recall 1 at top 1, 10 and 100, over six queries each, in 1.4 to 3.4 s. Of 24 at once, 5 were answered and 19 got a 429. The process stayed under 290 MB |
| 5.4 million such rows, and a bucket of 20 to 100 ms | One search took 3 to 4 s. [A sixth page was never answered](bugs/long_cold_query.md) |
| The same rows in memory, with `--threads 1`, beside four audits of 0.45 s each | All 239 queries were answered: the median in 0.07 s, and the slowest in 0.37 s |
| Forty cold namespaces of 150,000 rows, 80 clients, and `--memory` of 384 MiB | All 320 queries were answered at once with a recall of 1, in under 210 MB |

## After signs and corrections were removed

The fix of [paging](bugs/paging.md) changed which rows a search returns, so its author tried five of the harder kinds again, with 40 queries for each figure. They were narrow cones of 512 and of 127 dimensions with stored queries
far outside them, near copies, norms from 0.001 to 1,000, and noise that is searched by its own rows. With no filter, and under filters of 30% and 3%, the lowest recall at top 1, 10 or 100 was .995.
A node with 8 MiB of cache gave the very same top 100 as the warm one, for all of eight queries of each kind. The last kind reported 0.999 after 201 audits, and had 0.999. `a_follower_finds_a_rare_name` now tests a follower.

Someone who had not written that fix then ran seventeen kinds on a release build of `1c6e50c`. The first eleven are smaller versions of kinds above. The last six are new, and aim at the standing:
codes of very unequal error side by side, distances near the limits of rounding, and ties. Each cell is of 30 queries, or 10 when uncached, against brute force in 64 bits.

| Rows | First queries | Uncached | Follower | Beside writes | Filter of 30% | Filter of 3% | Fused |
|---|---|---|---|---|---|---|---|
| 10,000 × 512 in a narrow cone; queries far outside it, and stored | 1 / 1 / .997 | 1 / 1 / .999 | 1 / 1 / .997 | 1 / 1 / .998 | 1 / 1 / .998 | 1 / 1 / .997 | 1 / 1 / .997 |
| 50,000 × 127, likewise | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / .998 | 1 / 1 / .999 | 1 / 1 / .998 | 1 / 1 / 1 |
| 6,000 × 1,023 of noise, beside one near row | 1 / 1 / .999 | 1 / 1 / .998 | 1 / 1 / .999 | 1 / 1 / .999 | 1 / .997 / .999 | 1 / 1 / 1 | 1 / 1 / .999 |
| 5,000 × 2,049 of noise, `f16` | 1 / 1 / .999 | 1 / 1 / .998 | 1 / 1 / .999 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / .999 |
| 10,000 × 511, copies of 100 with jitter from 0.001 to 0.1 | 1 / 1 / 1 | 1 / 1 / .999 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 15,000 × 255, norms from 0.001 to 1,000; Euclidean | 1 / 1 / .998 | 1 / 1 / .999 | 1 / 1 / .998 | 1 / 1 / .999 | 1 / 1 / .999 | 1 / 1 / 1 | 1 / 1 / .998 |
| 15,000 × 257 on six shells, queries near the origin; Euclidean | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 6,000 × 1,025 with six entries each | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 30,000 × 65 in three tight and distant clumps, `f16`; Euclidean | 1 / 1 / .999 | 1 / 1 / .999 | 1 / 1 / .999 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / .999 |
| 40,000 × 15, cubes of noise | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 8,000 × 513, alike only in the last 24 | 1 / 1 / .998 | 1 / 1 / 1 | 1 / 1 / .998 | 1 / 1 / .999 | 1 / 1 / .999 | 1 / 1 / 1 | 1 / 1 / .998 |
| 16,000 × 256, half in a tiny ball and half in a halo around it; far queries; Euclidean | 1 / .987 / .997 | 1 / .990 / .998 | 1 / .987 / .997 | 1 / 1 / .998 | 1 / .997 / .998 | 1 / 1 / 1 | 1 / .987 / .997 |
| 20,000 × 129, copies of 40 with jitter from 0.000001 to 0.0001; Euclidean | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / .997 / 1 | 1 / 1 / 1 |
| 30,000 × 63 of zeros and ones, so with many ties; Euclidean | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 15,000 × 128 of noise times 1e-18; Euclidean | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 40,000 × 31, one entry 300 times the others; Euclidean | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / .997 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |
| 40,000 × 3 of noise | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 | 1 / 1 / 1 |

- All of it was run again on segments that `2dae3d4` had written. The lowest figure was .990.
- The namespaces are small, so the node with 8 MiB of cache came to hold the codes of about half of them, though not their rows. Beside writes, a client kept writing random tenths of the rows again, with an indexer at work.
- Followers counted 58 to 89 of each 90 queries, but only 2 for the second kind on new segments.
- For each kind and each build's segments, 100 rows were sought by their own vectors, before the writes and beside them. Each search returned that row or an equal one. Tails of 3,000 rows with no indexer had a recall of 1.
- Five pages of unequal sizes made up one search of 100, and four under `limit.per` made up one of 70. That held for ten queries of each kind, on the owner and with the pages taking turns between owner and follower.
- The reported recall was not measured again.

## The reported recall, with one effort

The metadata must never be over 0.05 above the truth once it has 200 audits. Twelve kinds of data were each queried on a real node until then, at top 1, 10 and 100, with a filter of 30% on three queries in ten.
The truth is brute force in 64 bits, over all 550 to 1,950 queries that were sent. The metadata was read five times from 200 audits on, and the table has the last reading.

Searches now miss so little that no figure could have been too high. So the same was run on a build that was weakened for the purpose, to allow for 0.1 deviations in place of 3.2.
Its audits were unchanged. **No reading was more than 0.021 above the truth.**

| Rows | Audits | Reported | True | Weakened: audits | Reported | True | Most above the truth |
|---|--:|--:|--:|--:|--:|--:|--:|
| 16,400 × 127, in a narrow cone; stored queries far outside it | 244 | 1.000 | 1.000 | 237 | 0.915 | 0.913 | 0.004 |
| 8,000 × 257, near copies of 200 | 251 | 1.000 | 1.000 | 242 | 0.821 | 0.819 | 0.005 |
| 6,000 × 512, passages that name a party | 240 | 1.000 | 1.000 | 236 | 0.850 | 0.870 | 0.000 |
| 3,000 × 1,920, of two models side by side | 221 | 1.000 | 1.000 | 224 | 0.917 | 0.924 | 0.000 |
| 8,000 × 256, a tiny ball and its halo; Euclidean | 275 | 1.000 | 1.000 | 276 | 0.805 | 0.814 | 0.000 |
| 8,000 × 384, real passages and questions | 249 | 1.000 | 1.000 | 240 | 0.908 | 0.911 | 0.000 |
| 8,000 × 384, real passages and rare words | 239 | 1.000 | 1.000 | 238 | 0.883 | 0.883 | 0.002 |
| 12,000 × 129, on six shells; Euclidean | 235 | 1.000 | 1.000 | 238 | 0.821 | 0.810 | 0.021 |
| 4,000 × 1,025, with six entries each | 252 | 1.000 | 1.000 | 233 | 0.958 | 0.955 | 0.003 |
| 8,000 × 255, norms from 0.001 to 1,000; Euclidean | 246 | 1.000 | 1.000 | 242 | 0.860 | 0.856 | 0.008 |
| 5,000 × 513, of noise, `f16` | 222 | 1.000 | 1.000 | 239 | 0.786 | 0.771 | 0.019 |
| 20,000 × 63, zeros and ones; Euclidean | 224 | 1.000 | 1.000 | 232 | 1.000 | 1.000 | 0.000 |
