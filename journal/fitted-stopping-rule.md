# A stopping rule that was fitted to our data

**Superseded** by [search-effort.md](search-effort.md). This is the rule of 998813d. Its geometry was kept, and the rest was not.

`search` is `cargo run --release -p freshet-bench --example search --`. "Passages" are 100,000 passages of the US Code at 384 dimensions, searched
with short questions (`--vectors`, `--queries`); "legal" is 200,000 chunks at 128, searched with held-out chunks. A row at the distance of the last
true neighbour counts as right, and an answer is *poor* if under half of it is. The machine's load average was 50 to 120, so trust counts over times.

## The problem
A search scores the rows of some clusters and skips the rest. No constant number will do: text needs a few percent of a segment, noise most of it.

Up to db8f05e, each segment measured a budget of rows as it was built, with its own rows standing in for queries. Five corrections adjusted it, for
filters, further segments and unusual queries, and the search then went on until few of its best 40 rows were recent. (That version of this page has
its measurements, and those of a fixed budget and a softmax over centroids, which lost to it.) It gave 0.95 or more on distinct rows. Real
collections have drafts, threads and boilerplate, and there it failed in three ways:

- A stored row's neighbours are its own copies, so the budget came out far too small. And 40 rows were only four passages.
- A cluster of copies has its centroid as far away as its rows. An ordinary centroid is nearer than its rows, so the copies were ranked too late.
- All segments' clusters were ranked together. A row indexed among an import on another subject is far from its own centroid, and was never reached.

## Chosen (`frontier.rs`, `probe.rs`)
Nothing is calibrated at build time. Each cluster stores two radii, and each query estimates how many unvisited clusters hold a better row.

1. **Geometry.** A row at radius `r` from a centroid at squared distance `D` is within squared distance `t` of the query if the cosine between the two,
   seen from the centroid, is at least `(D + r² - t) / 2r√D`. The least such *needed cosine* over a cluster's radii orders the clusters. Above 1 it rules
   a cluster out for certain, which is what ends a search in few dimensions.
2. **Evidence.** Each visited cluster shows the cosine that its nearest candidate reached. Their mean and deviation give each other cluster a chance, and
   the sum is the *risk*. A cluster counts once, so copies add no false confidence, and we need no definition of a near copy.
3. **Tolerance.** It depends on how many clusters the answer comes from. Ten rows from six clusters can afford a risk of 0.65. Ten rows from one
   cluster may be one passage, and a miss would lose them all, so they can afford 0.00001. (It now counts distinct rows instead:
   [search-cost.md](search-cost.md) has that change, and later figures than this page.)
4. **Segments** keep their own evidence, and bands go to those with the most risk for their cost. Each has at least its nearest 16 clusters visited, and
   32 unless the rest are out of reach. That cost does grow with the number of segments, about as ranking their centroids already did.

A cold search stops where a warm one does. It asks at once for the codes of `24 x √clusters` clusters, more under a selective filter, and if that
was too few it takes another round rather than give a worse answer. A second level of centroids would only have to feed the frontier its clusters in batches.

The shortlist is no longer cut. It also allows more deviations against the answer's first row than against its last: with every match scored, top 1 had still
lost 2-4% to the codes' errors. Thousands of identical rows are all measured, so that ties break by id.

## Results
`search DATA --samples 200 --top-k 1,10,100 --classes none,equal-10%,contains-1%,away-50%`. Recall is the least over those classes, warm and cold, before and after.

| Data | `--segments`, and other options | Top 1 | Top 10 | Top 100 | Poor top 10s, % |
|---|---|---|---|---|---|
| Passages | `100000` | 0.96, **0.98** | 0.94, **0.97** | 0.95, **0.99** | 0.5, **0.0** |
| In four segments | `70000,22000,6000,2000` | 0.92, **0.97** | 0.94, **0.98** | 0.94, **0.99** | 0.0, **0.0** |
| Ten exact copies of each | `200000 --distinct 20000` | 0.67, **0.97** | 0.66, **0.98** | 0.84, **0.98** | 28.5, **0.0** |
| Ten near copies of each | `150000,40000,10000 --distinct 20000 --copy-noise 0.05` | 0.83, **0.98** | 0.88, **0.98** | 0.91, **0.99** | 8.0, **0.0** |
| Half boilerplate | `100000 --boilerplate 0.5` | 0.88, **0.98** | 0.85, **0.99** | 0.86, **0.99** | 5.5, **0.0** |
| Half near boilerplate | `80000,20000 --boilerplate 0.5 --copy-noise 0.03` | 0.89, **0.98** | 0.87, **0.99** | 0.90, **0.99** | 7.5, **0.0** |
| Legal | `200000` | 0.96, **0.98** | 0.97, **0.97** | 0.97, **0.98** | 0.5, **0.0** |
| With a large mean | `200000 --mean 10 --metric euclidean` | 0.98, **0.99** | 0.97, **0.97** | 0.96, **0.98** | 0.5, **0.0** |
| Generated, near copies | `200000 --distinct 20000 --copy-noise 0.1` | 0.74, **0.98** | 0.75, **0.98** | 0.88, **0.98** | 11.5, **0.0** |
| Unequal clusters | `160000,40000 --unequal --metric euclidean` | 0.92, **0.99** | 0.92, **0.99** | 0.93, **0.99** | 1.5, **0.0** |
| 2-d | `200000 --dimensions 2 --metric euclidean` | 1.00, **1.00** | 1.00, **1.00** | 1.00, **1.00** | 0.0, **0.0** |
| 8-d | `200000 --dimensions 8` | 1.00, **1.00** | 1.00, **1.00** | 0.99, **1.00** | 0.0, **0.0** |
| 768-d | `100000 --dimensions 768` | 0.97, **0.99** | 0.99, **0.98** | 0.97, **0.99** | 0.0, **0.0** |
| 3072-d | `20000 --dimensions 3072` | not run, **0.98** | not run, **0.99** | not run, **1.00** | not run, **0.0** |
| Noise | `50000 --noise` | 0.93, **0.99** | 0.98, **0.99** | 0.99, **0.99** | 0.0, **0.0** |

Over 1,000 unfiltered queries, 0.1% of answers were poor among the exact copies, and 0.5% among the near ones. Of 1,000 passages searched by their own vectors
(`80000,20000 --import-from 80000 --own-vectors --top-k 1`), 200 of them indexed among an import, all were found. A third cold round was needed by 2% of unfiltered
queries among boilerplate, and by about one query in 200 among the exact copies and in two dimensions.

## What lost
These were tried by changing constants and a few lines while tuning, and were not kept. Top 10 with no filter, 200-400 queries; each cell is recall / rows scored.

| Order of clusters, under one stopping rule | Passages | Passages, half boilerplate | Legal |
|---|---|---|---|
| Centroid's distance | 0.954 / 36k | 0.989 / 41k | 0.970 / 10.4k |
| That plus half the squared inner radius | 0.953 / 32k | 0.992 / 49k | 0.972 / 10.8k |
| **Needed cosine** | 0.953 / 31k | 0.989 / 37k | 0.970 / 10.4k |

| Halvings of the chance at `z` deviations | Passages | Generated, 4 segments | Legal |
|---|---|---|---|
| `2z` (exponential) | 0.982 / 76k | 0.994 / 237k | 0.994 / 63k |
| **`2z + 0.3z²`** | 0.953 / 31k | 0.973 / 44k | 0.970 / 10k |
| `2z + 0.6z²` | 0.922 / 18k | 0.951 / 25k | 0.949 / 7k |

| Tolerance | Ten exact copies: poor answers | Generated, 4 segments |
|---|--:|---|
| One for each rank, 0.02 at the first | 6.8% | 0.977 / 47k |
| The same, 0.001 at the first | 2.2% | 0.987 / 76k |
| **By the number of clusters in the answer** | 0.5% | 0.978 / 51k |

## Wrong guesses
- That ten clusters are evidence enough. The first twenty are often on one subject and agree with each other: with queries unlike the rows, their
  deviation was half the true one, and recall 0.89. We first blamed the inner radius, and moved it from the nearest row to the quartile, which did not help.
  That case is still the weakest that we know of, at about 0.93.
- That one tail fits all data. On noise it is too light (0.88-0.91). So the tolerance also falls with the square of the share of rows left.
- That identical rows have a radius of zero. Their centroid is rounded, so they all lie off it in one direction. Ten such clusters agreed exactly, and ended
  a search that had found a third of the copies. They now count for nothing.
- That a miss under a filter must be the stopping rule's. Far from tight groups of very different sizes (`freshet bench recall --only unequal`), top 1 fell to
  0.71-0.80, and no change to the rule moved it. Small groups share a cluster and have poor estimates, and the luckiest of those pushed nearer rows off the
  shortlist. An estimate is now raised by 1.6 deviations, not 0.8, before it may do that: 0.96-0.97 in search alone (2.4 gave 0.99). The shortlist is longer, so a cold top 10 on the passages
  fetches 23 MB, not 15, in the same rounds. The other figures on this page are from before this change.
- That rounding only costs time. Where a whole town of 2-d points is narrower than the rounding of a centroid, its clusters share one rounded centroid,
  and all their rows lie to one side of it. Their cosines agree, so the search grew sure after 30 clusters, in an order that meant nothing. We suspected the
  shortlist, but each missed row (43 of 2,069 in a test) had never been scored. Such *blurred* clusters are now all visited if they may hold the query.
  No row was then missed in 24,828 searches, at 2, 3 and 8 dimensions and four scales. The benchmark's own points still lost 26 in 94,128 over 48 layouts, all
  in clusters with a few outlying rows. Judging a cluster by its inner radius, not its outer, brought that to none.

## What it costs
More than we wanted. The aim was at most 15% of the headline's CPU, of which search is about a third. `search --segments SIZES --samples 60`, mean µs
over the 17 classes, in three alternating turns:

| Segments | Before | After |
|---|---|---|
| `3000,400` | 32, 31, 31 | 33, 23, 31 |
| `40000,5000` | 57, 97, 86 | 77, 82, 117 |
| `250000,60000,15000` | 200, 166, 227 | 362, 251, 396 |

So a large namespace's search costs at least half as much again, which would be 17% or more. In `freshet bench headline --scale 0.2 --seconds 10`, nodes took 2.0, 2.3
and 2.3 cores at db8f05e, and 2.5, 2.9 and 3.0 after; but that build lacked link-time optimisation and had other changes, so it needs repeating on a quiet machine.
Some of the cost buys recall that was not asked for (0.975 in the headline's worst class, from 0.96), because the tolerance cannot tell an answer from a few ordinary clusters
from an answer of copies. We expected a direct sign of copies to let it be several times looser, but [it gained much less](search-cost.md). The comparison with faiss in
[vector-codes.md](vector-codes.md) is from before this change. A cold unfiltered query fetches a quarter more (11.8 MB against 9.4, on the largest of those).

With ten copies of everything, a top 10 is a top 1 that must be right 99 times in 100, and it scores over half of a segment of 20,000 distinct passages.
Storing each group of copies once would be the cure. The query is still rounded to bytes, so points closer together than about 1% of the data's width are told
apart only by measuring them all. That is right, but slow. Queries whose filter excludes their neighbourhood remain the dearest.
