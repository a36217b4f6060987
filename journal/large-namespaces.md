# Large namespaces

`search` is `cargo run --release -p freshet-bench --example search --`. Unless it says otherwise, figures are from single runs on 8-core
virtual machines that did little else. Times repeat to about 20%.

## What grew with the rows

A segment was at most 2 GiB, so a large namespace was many segments, each with rows from all over the space. On 64-d rows a query cost
0.67 ms at one million and 3.1 ms at ten (the mean of 17 filters, on a busy machine).

| What | How it grew | Now |
|---|---|---|
| Ranking centroids, and judging the risk of each | every centroid of every segment | only those of opened groups |
| The first 16 clusters | in every segment | once for all large segments |
| A filter's postings | read in every segment | read only in segments that are looked into |
| Hidden rows at opening | every id, looked up in every older segment | read from a checkpoint |
| Publishing a merge | every newer id, while commits waited | only those written since the merge began |
| An indexer's memory | three times the inputs, up to 9 GB whatever it was given | half of `--memory` for one job |
| The benchmark's ledger and recall check | 8 bytes for each id, and 200 samples of each filter against each row | only written ids, and 40 samples at least |

## Merges

- *Streaming merges* would bound memory and make one huge segment, which is the cheapest to search. But ids and columns need an external
  sort, a purge of one deleted row rewrites everything, and a filter's postings still grow with the segment. Not built.
- *Centroids shared across segments* were [tried before](clustering.md). A query would pay for a sliver of each cluster in each segment.
- *Independent segments of the largest size that fits* is what we had. It is the second row of the table below.
- **Splitting by region** is what we chose. The owner runs k-means over the inputs' centroids, with a capacity for each region. Each share is then
  an ordinary merge in which other regions' rows are marked hidden, so indexers and the rule for hiding needed nothing new. Rows lie in cluster
  order, so a share reads few blocks but its own. Dividing 16 million rows into 18 shares took the owner 0.56 s.

    search --dimensions 64 --no-drift --segments 1000000,...  [--merge-within 1800]

| Recall / µs, 12 million rows | No filter | 10% | 1% | Away 50% |
|---|---|---|---|---|
| 11 segments, split by region | 0.974 / 1,840 | 0.958 / 1,290 | 0.991 / 2,920 | 0.991 / 12,400 |
| 12 independent segments | 0.985 / 4,640 | 0.985 / 2,730 | 0.998 / 4,440 | 0.996 / 21,100 |
| The same, with less caution, for about equal recall | 0.973 / 3,230 | 0.966 / 1,850 | 0.996 / 3,310 | 0.996 / 17,100 |

So at equal recall regions save 10-45%. We had hoped for more. In this data a row leans towards a second topic, so its neighbours are scattered.

A family has at most 16 segments, since all of it is stored beside its inputs until it is published. Beyond that, cost grows in step with the
rows again, a sixteenth as steeply for whatever is paid by the segment. Regions are not shared between families, so each is searched.

The first simulation with tiny indexers found a merge of 200 shares: one row of a megabyte had been averaged over its neighbours.
A share is now never smaller than four of the largest blocks.

## Groups

A group stands in for its best cluster until it is opened. How directly that cluster's centroid points at the query is learned from the opened
groups, as it is for rows. Groups are opened while their risk is over a fifth of the clusters'.

On 16 independent segments of a million 64-d rows, opening every group cost 2,050 µs against 1,390 with no filter, and 1,730 against 1,080 at 10%, at
the same recall. On one such segment a query still ranks over half of the centroids, and gains nothing (243 µs before and after).
We expected a gain at a million 768-d rows too, and could not show one: 1,690 µs fell to 1,120 in one pair of runs, and 970 rose to 1,000 in a quieter one.
At 130,000 rows, which have no groups, a search became 8-25% slower over the period of this change, and we did not find why.

Two guesses were wrong. We thought that a row would be found by its own vector through its segment's four nearest groups. A stray row
is about equally far from all of them, so groups whose clusters hold strays are now opened too. And we thought that the stopping rule would
carry over unchanged to one walk through many segments. Recall fell to 0.84-0.88 (16 segments of a million, `--no-drift`):

| Recall with a 10% filter | 1M, one segment | 4M, one segment | 12M, by region | 12M, independent |
|---|--:|--:|--:|--:|
| Sources counted for the whole walk | 0.941 | 0.947 | 0.896 | 0.879 |
| Sources counted by segment | 0.941 | 0.947 | 0.911 | 0.966 |
| **And risk times (clusters / 2,000)^0.5** | **0.944** | **0.957** | **0.958** | **0.985** |
| ... to the power 1 | 0.948 | 0.968 | 0.971 | 0.991 |
| ... 0.75, and a group's best centroid taken to be average | 0.935 | 0.951 | 0.953 | 0.983 |

*These constants were varied by a patch that was not kept; change them in `probe.rs` and `frontier.rs` to repeat it.* The exponent is fitted to
generated data alone: we have no real embeddings at this size.

Groups still lose rows where half of a segment is near copies ([the figures](benchmarks-index.md#recall-on-hard-data)). Of 10,000 rows searched by their own
vectors, 12 were missed with the first 4 groups opened, 5 with the first 8, and none with all. Also opening the 4 nearest groups that enclose the query
changed nothing. These were patches to `first_groups` and `FIRST_GROUPS` that were not kept, and the defect is open.

A walk was also a loss for a filter of 0.1%, which leaves less than a row in each cluster (3.1-4.9 ms at 16 million, against 0.8 at ten million
before). Such matches are all scored, as they were, and that cost does grow in step with the rows.

## Opening

[Stored bitmaps were rejected](hiding-rows.md) because a merge renumbers rows, and an indexer would need older segments. Neither applies if
the *owner* stores them, under the names of the segments, and an open compares ids only for pairs that the checkpoint lacks. We also
considered putting them in the newest segment, which needs no new kind of object; but a split merge's outputs would then not cover each other.

A checkpoint holds what the tail had hidden, too. We first published it at once, reasoning that an open always replays that tail. A follower need
not, so it now waits until the tail is indexed. Without a checkpoint, opening 100 million rows in 37 segments took over 20 s. With one, a restarted
node accepted a hint for that namespace after 0.5 s.

## What still grows with the rows

Search time [grew](benchmarks-scale.md#one-large-namespace) about fourfold from one million rows to ten, and ninefold from there to a hundred. So at
that size we have **not** shown that it grows less than the rows. That run read rows from the bucket and had a greater share of freshness probes, and we did not profile it.

- **Filters that exclude the query's surroundings.** Centroids guide such a search badly, and it scores a large share of the matches.
- **Filters of 0.1% or less**, whose matches are all scored.
- **A write's ids** are looked up in every segment, and each commit copies a pointer for every 8,192 rows of a segment that it changes.
- **Purging.** A segment with one hidden row is rewritten within half of `--purge-within`. Scattered overwrites therefore rewrite the whole
  namespace twice an hour, as does the first release of the namespace after them. Raise that flag for very large namespaces.
- **Directories.** An open reads every segment's, and the head lists every segment.
- **Loading** slowed from 200,000 rows a second to about 100,000 as merges fell behind and held folds back, with the indexers mostly idle.
- An indexer's bound rests on an estimate of a merge's memory. Only merges are split: a fold of one huge entry, or a copy, is not.
