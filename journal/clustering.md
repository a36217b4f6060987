# Clustering, and ranking the centroids

`search` is `cargo run --release -p freshet-bench --example search --`. The machine was shared and busy: times are good to about 1.5x.

## Top-down k-means strands rows
Splitting top-down is nearly linear in the rows, and leaves similar clusters next to each other in the file. But a row on the wrong side of
an early split is found late, and those rows set the budget. So rows then move to the nearest of some neighbouring centroids. On 1M x 128
(throwaway harness, 300 queries, 16,000 rows scored):

| Passes x neighbours | Recall@10 | CPU s to cluster |
|---|--:|--:|
| 2 x 48 (the first version) | 0.823 | 4.4 |
| 2 x 48, with the top-down splits trained three times as long on five times the rows | 0.823 | 5.4 |
| 2 x 400 | 0.884 | 8.1 |
| 6 x 128 | 0.894 | 7.3 |
| 10 x 1,000 | 0.915 | 37 |

*The program behind this table was not kept, so the table cannot be reproduced from this repository.*

Training the splits harder bought nothing; refining halves the rows that a search needs. To afford it, a kernel of its own interleaves
the centroids, which took 2 x 400 from 8.1 s to 2.1 s. We use 4 x 256: about 3 s for a million rows, and 0.2 s for 15,000 x 768.
A whole fold of a million rows, attributes included, is 5 to 8 s of CPU.

## Centroids
- Sorting them cost more than scoring them. A band of clusters is now whatever lies between two distances read off a sorted sample.
- Clusters of half the square root of the rows, against a quarter: filters of 1% were 10-25% faster (fewer clusters to test), and
  unfiltered queries about the same.
- Adding a share of a cluster's squared radius to its distance, to be fair to the wide clusters of small segments, did nothing:
  recall 0.946, 0.949 and 0.951 for shares of -0.2, 0 and 0.2 on four segments. That was on distinct rows; among copies [radii matter](fitted-stopping-rule.md).
- Ranking was flat. At 10 million 768-d rows it read 8 MB a query; a second level pays there, and [was built later](large-namespaces.md).

## Independent segments, or shared centroids (SPFresh)
424e2ce keeps one set of centroids as rows arrive 20,000 at a time: each joins its nearest cluster, large clusters are split, and the rows
around a split are assigned again. It writes the result as *one* segment, so it shows that design at its best. Real segments that shared
centroids would each hold a sliver of every cluster, and a query would pay for each sliver; we did not build that.

    search --segments 1000000 --classes none,equal-10%,contains-1%,away-50% --samples 300
    search --segments 760000,180000,45000,15000 ...

| µs: none / 10% / 1% / away-50% | 1M generated | 200,000 of legal text |
|---|---|---|
| One segment, clustered afresh | 245 / 224 / 190 / 1,350 | 88 / 74 / 76 / 363 |
| One segment, kept and split (424e2ce) | 243 / 226 / 182 / 1,506 | 107 / 91 / 83 / 435 |
| Four segments, each clustered afresh | 357 / 319 / 313 / 2,107 | 89 / 93 / 84 / 390 |

Recall was 0.96 or more throughout. The total CPU to build was the same either way (5.7 and 5.8 s), though kept centroids would
spare a merge most of its clustering.

Kept centroids are as good as fresh ones on the generated data, and 20% worse on text whose topics drift. So sharing could win at most a third
over four independent segments on the one, before paying for slivers, and nothing on the other. Against that, a split moves rows between
clusters in segments that are immutable and ordered by cluster, and jobs would depend on each other's output. We kept independent
segments (2707c3f). The lesson that does carry over is that few segments are worth merging for.
