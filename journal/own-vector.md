# A row is found by its own vector

## The problem
Users test a database by searching for a row that they have just stored. At 998813d, about 1 row in 200 of a large segment was not first for its own
vector. Centroids were put in groups after the rows had been placed, so for 12-17% of rows the search did not start in their cluster, and only the
statistical rule found them. Three special cases had been added to visit more clusters, and rows were still missed.

## Options
| Option | Result |
|---|---|
| Visit the clusters that enclose the query, those with strays, and those narrower than rounding (998813d) | 28 of 6,000 passages missed |
| Move rows that are off an imitation of the route, and never empty a cluster | None missed in a trial, but no proof: the imitation rounds differently, and a cluster's last row stays |
| **Route every row with the search's own function, on the stored centroids** | None can be missed |

The last is `home.rs`. The kernels give the same bits on every processor, so a build and a search cannot disagree, and `freshet verify` checks each row.
Three details make it a proof.

- A cluster that loses all its rows is dropped, which changes nobody's nearest centroid. An empty *group* is kept, since dropping it would change which groups are nearest.
- The shortlist had allowed three deviations for the rounding of the query. It now keeps every row whose estimate is within the *bound* for a row that equals
  the query, from the segment's worst coding error. Adding that bound to every row's slack would have widened the margin by about 40% at 768 dimensions (estimated), so
  it is a separate test.
- The number of groups that a search opens at once is now part of the format.

`every_row_is_found_by_its_own_vector` searches for 100,000 rows in segments of 180,000, 17,000 and 3,000, beside five groups of 2,000 near copies.

## What it costs
With the four passes of refinement that came before it, a build took 1.6 to 2 times the CPU. But routing is itself such a pass, so there are now two wider ones before it,
with the same recall for the rows scored. Identical rows now share one cluster, however many they are. They were all scored anyway whenever one of them was near.

The promise is for the stored vector. For a column of `f16`, a query with the unrounded vector is only a very near copy, and the search visits two clusters in each segment for that reason.
