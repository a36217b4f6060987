# The sieve: reading only the signs that a query needs

## The problem
Searches [stopped ending early](bugs/starting_effort.md), since no rule for that holds on all data. The headline's mix of queries then took three times as long, because every matching row's code was read.
Exact bounds do not help on real text: in a review they skipped at most 0.1% of the rows by cluster, and 13% row by row. So a row may also be ruled out by a test whose chance of failing comes from our own randomness.

## The options
All test the cosine that a row's residual needs with the query, by counting signs that differ after a random rotation.

| Design | Reads | Against it |
|---|---|---|
| A prototype: the first 32 to 256 signs of each row, against the part of the query that lies across each centroid | 5 to 33 bytes a row | The query is prepared again for each cluster. It needs AVX-512's population counts. It was derived from cached codes, so its memory would have needed a budget and a builder of its own |
| **Chosen:** one bitmap for each coordinate, of which a search reads those where its query is largest | 1 to 16 bytes a row | The same query must serve all clusters, so a query that lies along its centroids is tested more weakly. It then falls back to codes |
| Signs along principal axes | | At best half the survivors on real text, in a review, and the test would depend on the data |

The largest quarter of a rotated query's coordinates hold 72% of its squared length, and the largest half 93%. Choosing them is fair to every row, since the choice depends on the query alone.
Stored by coordinate, signs are added by carry-save adders, 512 rows at a time. That is plain logic, so one source serves AVX-512, AVX2 and NEON.

The sieve is stored in the segment. So the cache charges and evicts it like any block, and no query builds it. Only segments with a rotation of their own get one:
under the fixed rotation, the prototype failed 7% of the edge rows that used two coordinates. Over 8,000 drawn rotations, 0.23% to 0.38% fail at some depth, at the worst of six cosines, for dense and for sparse vectors alike.

The first version took signs of the same residual as the codes, which is measured from the *coded* centroid. That was wrong: the coding error is a function of the rotated coordinates, so the residual was not independent of the rotation.
In a simulation with 2-bit centroids and a radius of half the centroid's length, edge rows failed 6% of the time for a query at a cosine of 0.9 with the centroid, and 61% at 1, at the worst depth. The depths that searches really chose
hid it: 7 of 24,000 edge rows failed, against 6 now. Signs are now measured from the uncoded centroid, and each cluster has a margin for the difference.

A bound is kept for each 16 rows, and not for each row, which takes 3 bits a row for 8. A cluster's rows are sorted so that neighbours have like bounds.

Segments from before `format-5` keep the fixed rotation, and have no sieve, until they are merged.

## Pages
A row's [standing](bugs/paging.md) makes pages by `offset` fit together. It was removed at first, since it had cost the prototype up to 30% at top 100, and there was now [a cursor](cursor.md).
That was a mistake: existing programs page by `offset`, and on real passages five pages of ten repeated a row for 13 of 500 queries. They now do for none, whether or not the full vectors are in memory.

So the standing is back, and a row's floor is also the least radius from which on it passes the sieve at every depth. That reads 128 lines, but only for a row that is measured, is near enough for the answer so far,
and lies outside the nearest clusters, which no search sifts. It is worked out at once, and not for the final answer alone, so the radius never has to grow again.

A row now has 16 chances to fail. At 2.7 deviations 1.1% to 1.4% of edge rows did, so the limits allow 3.1. That showed a slip: a depth whose signs weigh less was priced with its limit in one unit and its mean in another,
and so was chosen too seldom. Each line below adds to the last. They took turns in one process, on the headline's mix at top 10, and each query's time is the least of 15.

| | µs | Codes scored | Lines of signs | Recall |
|---|--:|--:|--:|--:|
| No standing | 258 | 6,958 | 4,785 | 0.9998 |
| Floors from codes | 262 | 6,958 | 4,785 | 0.9998 |
| Floors from the sieve | 262 | 6,959 | 4,785 | 0.9997 |
| 3.1 deviations | 273 | 8,508 | 5,114 | 0.9997 |
| Depths priced rightly | 262 | 5,485 | 7,400 | 0.9997 |

On 100,000 real passages, the best of three runs took from 4% less to 10% more than with no standing, by filter. At top 100 the mix takes 446 µs for 432.
Allowing only four or six depths, at 3.0 deviations, failed as few rows and was no faster.

A search that lacked the sieve lacked its floors too. [That bug's fix](bugs/pages_across_warming.md) replaced the uncoded centroids and their margins by a second rotation. The figures below are from before this section's changes.

## Results
All times are of one Zen 5 core, on a machine that was two to four times overloaded. A load from memory took 320 ns there, and a line 3 to 5 ns. Times vary by half between runs, so trust ratios and counts.
The two builds ran the headline's mix (`search --mix 1700`) at the same time, on the same core.

| | µs a query | With AVX2 | Codes scored | Rows measured | Recall |
|---|--:|--:|--:|--:|--:|
| Before | 461, 442 | 734 | 37,033 | 131 | 1.0000 |
| After | 208, 195 | 265 | 6,958 | 64 | 0.9998 |

That is 0.45 of the time. Early stopping took a third, in a review. For one segment, in µs at top 10, before / after:

| Rows | No filter | 10% | 1% | Away from the query, 50% |
|---|--:|--:|--:|--:|
| The benchmark's, 1M x 128 | 3,576 / 736 | 1,321 / 595 | 336 / 216 | 6,004 / 2,099 |
| The benchmark's, 400,000 x 768 | 5,518 / 382 | 1,626 / 351 | 417 / 169 | 10,812 / 1,420 |
| Real text, 200,000 x 128 | 654 / 148 | 225 / 133 | 95 / 55 | 778 / 317 |
| Real passages, 100,000 x 384 | 963 / 304 | 275 / 143 | 114 / 60 | 781 / 344 |
| Real passages, 30,000 x 768 | 379 / 139 | 150 / 95 | 75 / 50 | 393 / 189 |

Each row is one of two runs. In the other, the second row's new times were twice as long, and the fourth gained nothing under 10% or 1%. The real rows were measured with 256 planes, and signs from coded centroids.
At top 100 under a filter of 1%, a search takes 0.5 to 0.85 of its time. No recall was under 0.998, there or on noise, near copies, unequal groups and rows far off centre.

## Each change by itself
Variants took turns query by query, in one process, on the mix. With all the changes it took 322 µs, and 3% is noise.

| Without | µs | Kept |
|---|--:|---|
| the sieve | 460 | yes |
| measuring each batch's best rows early, for a tight radius | 360 | yes |
| 2.5 deviations for codes, and 3.5 against the answer's first row, in place of 3.2 and 5.9 | 358 | yes |
| loading the tail's columns for 16 chunks at once | 330 | yes |
| the same for the tail's vectors | 322 | no |
| looking up all blocks of codes in one loop | 321 | no |
| prefetching a filter's bitmaps | 323 | no |
| a sieve in segments of under 20,000 rows | 319 | no |
| visiting the nearest tiles first | 314 | no |

At 768 dimensions, 512 planes in place of 256 save about a tenth without a filter, and a third or more away from the query, for 32 bytes a row.

The first sieve saved nothing, though it spared nine codes in ten. It had planes of 1 KiB, and prefetched eight at a time. A test of memory alone showed why: that pattern costs 7.5 ns a line.
Prefetches that alternate with the loads cost 5.1, and with planes of 4 KiB, 3.9. Longer planes gain a tenth at most.

### Under AVX2
On a machine with only AVX2, scoring and sifting were 30% of the nodes' time. Three changes took the mix from 224 µs to 175, on the Zen 5 with `FRESHET_SIMD=avx2`. The first table above has only the first of them.
Each by itself, in µs on 60,000 rows that stay in the processor's caches:

| | 128 dimensions | 768 |
|---|--:|--:|
| At first | 169 | |
| Scoring unrolled for the usual codes, with no bounds checks | 126 | 256 |
| The sieve's bounds, listing and selecting vectorised. A branch had kept the first scalar | 108 | 241 |
| A whole register for each code, and planes placed once a tile | 106 | 236 |

## The roofline of the mix
The least time is the lines of memory at 4.5 ns, plus the waits that cannot overlap at 0.3 µs. Those of the last four stages are estimates. The shares are from a profile at 220 µs.

| Stage | Reads | Least, µs | Takes |
|---|---|--:|--:|
| Sieve | 4,800 lines | 22 | 32 |
| Codes, of rows, centroids and the tail | 7,000 codes, in about 9,000 lines | 40 | 45 |
| Filters, of segments and the tail | about 1,000 lines and 40 waits | 17 | 30 |
| Measuring 64 rows | 800 lines and 25 waits | 11 | 22 |
| Finding blocks | about 130 look-ups | 2 | 12 |
| Planning, listing, selecting, allocating | | 10 | 80 |

So the kernels are near the limit, and the whole is within about twice it. Of the rest, no function has over 6%. Sharing a scan among waiting queries was not tried. The prototype gained a quarter from it, but here each query reads other planes.

## Short vectors
We had assumed that the signs of 64 dimensions tell too little. But their codes are as large as those of 128, so a search of them was the dearest of all. They now have a sieve from 33 dimensions up, for 16 bytes a row.
Readers never depended on that threshold, so no format changed.

    search --dimensions 64 --segments 1500000 --no-drift --samples 40

| µs, under AVX2 on a busy machine | No filter | 50% | 10% | 1% | Away 50% |
|---|--:|--:|--:|--:|--:|
| Without a sieve | 10,831 | 6,078 | 1,776 | 446 | 6,689 |
| With one | 697 | 682 | 548 | 289 | 1,263 |

Recall stayed at 1.000, but for 0.997 in the last. Rows on the edge of an answer fail within the usual bounds at 33, 48 and 64 dimensions, which a test checks. Only generated rows of 64 were timed, and fewer than 33 were not tried.

## Arm
The kernels' tests pass under `qemu-aarch64 -cpu max`, which ran the NEON kernel. They were built apart from the crate with Rust 1.94, the newest at hand for that target. Nothing was timed, and CI does not run them.
