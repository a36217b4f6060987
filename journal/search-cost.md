# What a search costs

This is the search of 998813d. [search-effort.md](search-effort.md) and [cluster-size.md](cluster-size.md) have what came after.

`search` is `cargo run --release -p freshet-bench --example search --`, here built without link-time optimisation. Times are from idle 8-core
AMD EPYC virtual machines. "Passages" and "legal" are the real embeddings of [fitted-stopping-rule.md](fitted-stopping-rule.md), and the rest is generated.

## The problem
The stopping rule of [fitted-stopping-rule.md](fitted-stopping-rule.md) made recall hold on hard data. On ordinary data it gave 0.97-0.99 where 0.92 is wanted, and the
search of a large namespace cost 1.5 to 1.8 times what it had. The profile was flat: the scoring kernels took about a fifth of it, and nothing else over 6%.

## What was kept
- **Copies are looked for directly** (`copies.rs`). Each shortlisted row carries the length of its residual and 64 of its signs, which give the distance
  between two rows roughly. The tolerance now depends on how many of the answer's rows are distinct, where it had counted the clusters that they came from.
- **The constants were fitted again,** from 47 random settings of 13 of them on seven data sets, and a regression of misses and of rows scored on each.
  The best exchange was to be less cautious about the answer's radius (0.25 deviations, not 0.8) and to pay for that with a lower tolerance. The shortlist
  allows 1.45 deviations, not 1.6, and 2.4 among a few hundred matches, not 3.2.
- **Thin matches are scored outright:** up to 2,048, or six to a cluster. On 475,000 rows that takes a quarter off a 1% filter. Twelve to a cluster made 10% filters slower.
- **The least keys are found by bisection** with a SIMD count. Quickselect and its sample had been about 7% of the profile, and this is under 3%.
- **Re-ranking finds eight rows before it reads any,** so their cache misses overlap. Codes are loaded from 6 KB ahead, not 3, which is worth 0-4%.

`search --segments SIZES --samples 100`, mean µs over the 17 classes of filter, in three alternating turns. "Before" is 0c474f9.
The second pair is with the final tolerance, 0.035 for each distinct row. It also visited the enclosing clusters of small segments, which was not kept.

| Segments | Before | After, tolerance 0.05 | Before, again | After, tolerance 0.035 |
|---|---|---|---|---|
| `3000,400` | 17, 19, 17 | 15, 15, 20 | 17, 17, 19 | 22, 22, 25 |
| `40000,5000` | 59, 59, 65 | 58, 54, 43 | 62, 88, 64 | 48, 50, 49 |
| `250000,60000,15000` | 168, 168, 166 | 123, 118, 122 | 181, 186, 180 | 153, 136, 143 |
| `130000 --dimensions 768 --text-bytes 1000` | 152, 157, 151 | 115, 116, 120 | 188, 176, 177 | 139, 148, 137 |

So a large namespace gains about a fifth, which is only part of what the rule had cost it, and the smallest shows no sure gain. With the last one's rows on disk (`--states rows-on-disk`), a query makes 46 reads of
219 KB in all, down from 53 and 249. **The aim of 150 KB is still missed** on average. A 10% filter reads 124 KB and no filter 158, but one that excludes the query's
neighbourhood reads 581: its rows are almost equally far, and one bit for each dimension cannot tell them apart.

## Recall
`benchmarks/search_recall.sh` has 21 data sets, four filters and three depths. It was run with seed 1, to which the constants were fitted, and with seed 2.
These are the lowest cells with seed 2 and a tolerance of 0.05, warm. At top 1, 400 queries give a standard error of about 0.012.

| Data | Top 1 | Top 10 | Top 100 | Poor top 10s, % |
|---|--:|--:|--:|--:|
| Passages, in one segment or four | 0.963 | 0.952 | 0.980 | 0.2 |
| Ten exact copies of each | 0.963 | 0.958 | 0.942 | 0.0 |
| Ten near copies, in three segments | 0.935 | 0.969 | 0.963 | 0.5 |
| Ten loose copies (`--copy-noise 0.25`) | 0.963 | 0.945 | 0.972 | 0.0 |
| Three near copies | 0.960 | 0.964 | 0.966 | 0.2 |
| Half boilerplate | 0.995 | 0.988 | 0.992 | 0.0 |
| Legal | 0.978 | 0.964 | 0.975 | 0.0 |
| Generated, unequal, noise, 2 to 3,072 dimensions | 0.970 | 0.966 | 0.971 | 0.2 |

With seed 1 the near copies had 0.965 at top 1, and 0.8% of poor answers. At 64 dimensions and top 10, one segment of 4 million rows had at least 0.961,
8 million split by region 0.970, and twelve independent millions 0.983.

`freshet bench recall` with the passages, warm and cold, then gave 0.926 in its lowest cell (distinct passages in one segment, top 10, a 50% filter). That is too little
slack, so the tolerance went from 0.05 to 0.035. A second run had 0.938 or more in every class but one, and there it found a bug.

**Dense points.** In two dimensions recall fell to 0.88 in one run out of five, presumably by the luck of the clustering. The answer lay within the query's rounding error, so
the evidence described the wrong point. [fitted-stopping-rule.md](fitted-stopping-rule.md) has the fix. We had first blamed the change that was being tested.
The figures on this page are from before that fix.

**Not explained.** Among passages with thousands of near copies, 3 distinct rows of 980 were not found by their own vector, in both runs and both layouts.
Visiting the enclosing clusters of small segments, as large ones do, did not change that. Two other classes missed about one in 1,000 in the first run, and none in the second.

## Against Qdrant Edge
    benchmarks/against_qdrant.py FOLDER --samples 500 --turns 3     # 1M x 768; qdrant-edge-py 0.9.0

Queries for each CPU-second, as the median of three turns, with the range of the ratio. Qdrant filters on single values, which suits it, and is tuned on the scored queries.

| Filter | Our recall | Freshet / Qdrant at that recall | Ratio | Ratio with Qdrant at 0.96 |
|---|--:|---|---|---|
| None | 0.990 | 902 / 1,770 | **0.46** (0.43-0.58) | 0.31 (0.29-0.33) |
| 10% | 0.987 | 3,979 / 2,047 | 1.67 (1.52-2.07) | 1.19 (1.12-1.42) |
| 1% | 0.984 | 6,721 / 4,304 | 1.60 (1.42-1.64) | 1.25 (1.22-1.32) |

Filtered, we are ahead even of a Qdrant that settles for 0.96. **Unfiltered is a miss by half.** Before this work the ratios at equal recall were 0.55, 2.15 and 1.85,
since our recall was higher in the first two, and Qdrant's cost rises steeply with recall. The machine's own speed varied by a third between runs.

## What lost
These were tried with a patch that made the constants settable, and was not kept; change them in `probe.rs`, `evidence.rs` and `frontier.rs` to repeat it.
Cells are recall at 10 with no filter / mean rows scored over the script's four filters.

| | Passages | Near copies: poor answers | Generated, 325,000 rows |
|---|---|--:|---|
| Counting clusters (before) | 0.953 / 14.2k | 0.5% | 0.984 / 39k |
| Counting distinct rows, with the old constants | 0.937 / 10.7k | 0.8% | 0.979 / 35k |
| **The same, fitted again** (tolerance 0.05) | 0.945 / 11.9k | 0.8% | 0.977 / 34k |
| No caution about the radius, and other segments' rows counting 0.6 | 0.933 / 9.7k | 1.8% | 0.975 / 26k |
| That, with a lighter tail (`2z + 0.5z²`) and a third of the tolerance | 0.929 / 8.9k | 2.8% | 0.972 / 22k |
| Fitted again, and early evidence fading as the cube | 0.922 / 9.3k | 1.0% | 0.966 / 29k |
| That, with half the tolerance | 0.943 / 12.3k | 0.8% | 0.972 / 35k |

Clusters of 0.3 or 0.8 times the square root of the rows, rather than 0.5, and twelve passes of refinement rather than four, only traded recall for rows scored.
Larger or smaller bands, a longer first band, evaluating a filter cluster by cluster for longer, and resuming each look-up of a long `In` list from the last
one changed the time by less than the noise of 3-4%, or made it worse.

## Wrong guesses
- That a direct sign of copies would let the tolerance be several times looser. It saves 10-30% of the rows. What binds is real questions with no
  filter, on distinct passages, which were at 0.95 all along. The surplus is on generated data, whose tail is lighter, and one tail has to serve both.
- That the unfiltered search of 1M x 768 goes too far because its first clusters mislead it. It scores 13% of the rows for a recall of 0.99, but faster fading takes
  off only a quarter, and so does a far looser tolerance. A lighter tail takes off 40% at 0.988. It seems that a thousand far clusters each have a tiny chance, which
  real embeddings do bear out and these rows do not. Learning the tail's shape for each query, or for each segment, is the next thing to try.
