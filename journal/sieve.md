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
under the fixed rotation, the prototype failed 7% of the edge rows that used two coordinates. Over 8,000 drawn rotations, the worst of 96 depths and cosines fails 0.26% to 0.44%, for dense and for sparse vectors alike. The aim is 0.35%.

The first version took signs of the same residual as the codes, which is measured from the *coded* centroid. That was wrong: the coding error is a function of the rotated coordinates, so the residual was not independent of the rotation.
In a simulation with 2-bit centroids and a radius of half the centroid's length, edge rows failed 6% of the time for a query at a cosine of 0.9 with the centroid, and 61% at 1, at the worst depth. The depths that searches really chose
hid it: 7 of 24,000 edge rows failed, against 6 now. Signs are now measured from the uncoded centroid, and each cluster has a margin for the difference.

A bound is kept for each 16 rows, and not for each row, which takes 3 bits a row for 8. A cluster's rows are sorted so that neighbours have like bounds.

## What it gives up
A row's [standing](bugs/paging.md) made pages by `offset` fit together. Keeping it meant working out the sieve's verdict for each measured row, which cost the prototype up to 30% at top 100.
[A cursor](cursor.md) does that job better, so it is gone. A warm and a cold search can now differ in a row that one of them misses.
