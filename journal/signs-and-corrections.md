# Signs before the codes, and corrections after them

Both have since been removed, because they [made an answer depend on the caches](bugs/paging.md). `search` is `cargo run --release -p freshet-bench --example search --`. "Chunks" are 1.08 million real pieces of text at 256
dimensions, with questions as queries. The machine's load average was 20 to 90, so one run's time varied twofold. Times are therefore given only as ratios of builds that took turns or ran side by side.
Counts are exact. The options that lost were tried by changing the constants of `build.rs`, `scorer.rs`, `probe.rs` and `frontier.rs` by hand.

## The problem
Without a filter, Qdrant answered twice as many queries as we did. A query of long vectors read 190 KB from disk or made 45 requests to the bucket. And search took half as many cores again in the headline as it had.

A loop of loads showed what a search pays for. With requests made 6 KB ahead, a line of memory took 3 ns in a run and 5 ns alone, or 5 and 15 with small pages. The scoring kernel was already at that limit.
**So the cost is the lines read,** plus a fixed amount for each cluster, and a few hundred nanoseconds for each load that depends on the last.

## What was kept
- **Signs.** Where a fifth of a cluster matches, a first pass reads one bit a dimension in tiles of 16 rows. An [earlier estimate](cluster-size.md#what-did-not-pay) had found that tiles need a second copy of the codes to pay. This
  is that copy, at half the size, and the codes stay as they were for thin filters. On 800,000 generated rows, 48,000 signs leave 2,400 codes to score, most of them in the first band, which is never sifted.
- **Signs of only 256 dimensions, for long vectors.** A code's error depends on its number of bits, and hardly on how many dimensions it leaves out. So 36 bytes do for any length what 20 do at 128 dimensions.
- **Corrections,** for long vectors. Codes of one bit are refined to three, for the shortlist alone.
- **A third part of a segment, the detail.** Signs and corrections are 236 bytes a row at 768 dimensions, more than the whole index. Memory sets the price of a deployment, so they must not push any index out.
- **Centroids of four bits,** or of two for long vectors, unless clusters are tight. With those, long vectors get clusters of half the size.
- **A filter is asked for a batch's words in one call.** It had been asked cluster by cluster, and after a few dozen it evaluated the whole segment instead.
- **Empty clusters are dropped** once a walk has met mostly those. In the headline's hot namespace that took a third off the class `correlated`, and two fifths off `away-1%`.

## Results
**Against 998813d, at equal recall or better.** Top 10, in memory, at ce399f6. Each ratio of CPU time is the median of nine turns, with its range. The targets were 0.5, 0.7 and 0.7.

    benchmarks/against_commit.py OLD NEW --vectors chunks.npy --queries chunk-questions.npy --segments 1080000 --samples 400
    benchmarks/against_commit.py OLD NEW --segments 1000000 --dimensions 768 --samples 300

| Filter | Chunks: recall, old / new | CPU | Generated, 768-d: recall | CPU |
|---|---|---|---|---|
| None | 0.935 / 0.945 | 0.21 (0.16-0.29) | 0.990 / 0.994 | 0.23 (0.19-0.41) |
| 10% | 0.894 / 0.910 | 0.35 (0.25-0.50) | 0.987 / 0.990 | 0.56 (0.55-1.16) |
| 1% | 0.934 / 0.949 | 0.68 (0.44-1.10) | 0.984 / 0.987 | **0.76** (0.47-0.82) |

An earlier run, without link-time optimisation, gave 0.23, 0.47 and 0.66, and 0.22, 0.56 and 0.79. A busy machine is short of memory bandwidth, which favours the build that reads less.

**Against Qdrant Edge 0.9.0** (`benchmarks/against_qdrant.py FOLDER --samples 500`, at about f4dee8c, without link-time optimisation), in queries for each CPU-second at our recall. On a quiet machine Qdrant had been
about twice as fast as it was here, so these ratios may flatter us.

| Filter | Recall | Freshet / Qdrant | Ratio, over five turns | [Before](search-cost.md#against-qdrant-edge) |
|---|--:|---|---|--:|
| None | 0.984 | 3,436 / 1,209 | 3.30 (1.93-4.24) | 0.46 |
| 10% | 0.970 | 2,904 / 753 | 3.86 (3.60-5.67) | 1.67 |
| 1% | 0.960 | 3,607 / 1,536 | 2.31 (1.48-2.47) | 1.60 |

**Reads,** 998813d / now, counted with no device: `search --segments 130000 --dimensions 768 --text-bytes 1000 --states rows-on-disk,rows-in-bucket`. The detail is in memory in the first state, and on disk in the second.

| Filter | Reads from disk | KB | Requests to the bucket |
|---|--:|--:|--:|
| None | 34 / 16 | 162 / 77 | 25 / 12 |
| 10% | 26 / 15 | 120 / 69 | 26 / 12 |
| 1% | 24 / 14 | 112 / 65 | 43 / 13 |
| 10%, away from the query | 119 / 30 | 563 / **144** | 114 / **25** |
| Mean of all 17 classes | 46 / 19 | 218 / 87 | 54 / 16 |

The targets were 120 KB and 20 requests. At a million rows, ordinary filters read 68-82 KB or make 14-15 requests, and those that exclude the query's surroundings 180-230 KB or 35-60.
A first query to a million rows takes two rounds after its fronts and fetches 104-119 MB, as it did.

**The headline's mix gained little.** In six runs of `search --mix 8500` beside 057001e, the time was 0.63, 0.87, 0.88, 0.93, 0.97 and 0.99 times as long, at the same recall of 0.989.
The first of those is chance: a class that should not change moved as much. The hot namespace had 0.83-0.96 in the others. A query scores 2,900 codes and 5,800 signs, where it had scored 8,400 codes.

## What lost
| Option | Result |
|---|---|
| One bit as the only code at 128 dimensions, with nothing finer during the walk | The answer's radius is then too uncertain. The walk scored 1.7 times the rows for the same recall, and the shortlist had 150 to 1,500. |
| Scoring signs with multiply-adds, as codes are | 78 instructions for a tile, against about 35 with tables. With tables it waits for memory. |
| Allowing signs their whole typical error | 26,000 codes were scored after them, not 7,600, under a filter that excludes the query's surroundings, for the same recall. At a tenth of it, recall fell by 0.018. |
| Sifting clusters of which a twentieth matches | Slower under a filter of 10%. |
| Centroids of two bits at 128 dimensions | A fifth more rows scored, and a tenth more measured in full. |
| Clusters of 128 rows for short vectors | On the chunks, 0.6 times the time with no filter, but about 1.4 times with 10%. In the headline's mix, no difference. |
| Four passes of refinement over 2,048 neighbours, not two over 768 | Under a tenth fewer rows, for 1.7 times the build. |
| Corrections at 128 dimensions | 21 rows measured in full, not 33, but no faster, for 40 bytes a row. |
| Ranking five centroids for each cluster visited, not ten | 45% fewer centroids, and 0.003 to 0.02 less recall at the same effort. No clear gain. |
| Walking thin filters that are now scored outright | 10 to 20% slower at 1% of a million rows. |

## Wrong guesses
- That signs would halve the headline's searches. They halve the lines of its dense scans, but those were a fifth of its time. The rest is spread over filters, locating rows, and first touches of small structures.
  `search --mix` was written to show that: one namespace searched over and over stays in the processor's caches.
- That the trial search of a cold query asked for every block that a thin filter needs. It did so only by luck, and with smaller clusters a filter of 0.1% took a third round trip. It now asks for them on purpose.

## What it costs elsewhere
- A build of long vectors takes 1.3 times the CPU of 998813d's, and of the chunks 1.15 times. Segments of long vectors are 7% larger. At 65 to 384 dimensions the index grows by 20 to 52 bytes a row.
- **A cold search no longer gives exactly the warm answer.** Only a cluster's best sign has its code scored as evidence, which makes the evidence vary more, so a walk with signs goes 10 to 30% further.
  At the same effort, a search without the detail had up to 0.02 less recall at top 10, and up to 0.035 less at top 1. That was on real passages and chunks, padded with zeros to 768 dimensions, since we have no real vectors so long.

## Not built
- **A second code for rows near a border.** Its rows would be out of the bitmaps' order, so it would serve only unfiltered queries, which now meet their target without it.
- **Fewer constants.** The crate has 115 named ones, against 107 at 998813d. Two thresholds of the frontier were found to change nothing, and went.
- **A graph over the centroids.** Under a filter of 1%, nine in ten of the codes that a search scores are centroids, so this is the next thing to try. Coding each centroid relative to its group's centre would halve their size.
