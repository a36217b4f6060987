# A cheaper search that still tests every row

## The problem
Search is a third or more of the main job's CPU. On real case law it cost 2 to 5 ns a row, and skipping clusters is no way out: a search of the
nearest 6% found 0.5 to 0.7 of the answer for names and rare words. The aim was a third of the CPU on large real data, and as little as possible on the headline.
**That was missed. The headline's searches gained about a tenth, and 768 dimensions a third.**

Times are CPU time on a shared machine with AVX-512, at a load of 50 to 100 on 32 cores, where one binary's time moves by a factor of two from minute to minute.
Variants took turns in one process, and each query counts its best of five or more turns. Two variants that do the same work then differ by up to 3%, so smaller gains are not shown to be real.
Counts are exact. All loads have the headline's 17 filters, at top 10.

| Load | Rows |
|---|---|
| *top* | the 30 largest namespaces of `search --mix`: generated, 128 dimensions, up to a million rows |
| *128*, *384* | 200,000 real chunks; 100,000 real passages in four segments, with questions |
| *768* | 30,000 real passages, and 100,000 mixed from real neighbours |
| *big* | 100,000 real passages of 384 dimensions, and 900,000 mixed from them |

## Results
The build before [exact pages](exact-pages.md) and this one ran side by side. Each pair is one run, in µs.

| | Before | After |
|---|---|---|
| `search --mix 8500` | 161, 157 | 145, 131 |
| The same with AVX2 | 165, 156 | 122, 142 |
| *768*, mean of five filters | 291, 278 | 186, 185 |
| The same with the rows on disk | 385, 387 | 302, 245 |
| Its reads from disk; MB from the bucket when cold | 27.2; 42.5 | 27.0; 40.9 |

The least of those gains, about a tenth, is the likeliest. No filter's recall was under 0.997. Filters of 1% or less, and the smallest namespaces, gained nothing on the headline. With clusters of 781 rows, the largest namespace was 5 to 9% slower under
a filter of 0.1%, since it measured more rows, and a cold query read 4% more. Clusters of 447 still read 1 to 2% more, and neither size showed a gain on the headline.
So vectors of up to 256 dimensions keep the clusters that they had. The mix above was timed after that.

On the 21 sets of `benchmarks/search_recall.sh`, at top 1 and 10 under four filters, no recall was under 0.999, warm or cold. Only that set of a million rows read more when cold.
Those runs did not take turns, so their times say little: 19 sets were faster. One of the other two was run again side by side, and was faster too.

## The roofline
A line of memory costs about 2.7 ns in order and 14 scattered. A mean query of *top* now touches:

| | Lines | Least µs |
|---|--:|--:|
| Signs, and their bounds | 10,500, in runs | 28 |
| 5,500 codes of 40 bytes | 8,000, about half of them scattered | 67 |
| Centroids | 1,600 | 4 |
| 87 full vectors, with their look-ups | 1,100, scattered | 15 |
| The filter | about 1,000 | 3 |

That is 117 µs, where it took 180 to 220 on the busy machine. Sifting runs at 2.4 to 2.9 ns a line, and no function but sifting and scoring has over 5% of the profile.
So this design is within a factor of two of its limit, and only fewer lines can help much. Sifting 40% less or 50% more moves the total by under 2%: the signs that are saved come back as codes.

## Each change by itself
| Change | Gain | Kept |
|---|---|---|
| A sieve of 2.3 deviations, not 3.1 | *top* 7%, *128* 6%, *384* 9%, *768* 8%; a quarter fewer signs, and a fifth fewer codes | yes, for the default target |
| No floors | within the noise: with the line above, 6 to 11% of the mix | yes |
| Not unrolling the AVX-512 kernel for codes of 96 bytes, which spilled its sums | *768* 14% | yes |
| Clusters 2, 4 and 8 times as large | *big* 12, 20 and 22%; *768* 7, 4 and 6%; *128* 5, 7 and 5%; *top* none. Each doubling measures about 4% more rows | for over 256 dimensions, as segments grow |
| Measuring the best rows early from 100 matches for each row asked, not 500, and for listed rows too | *top* 2% and 1%; a tenth under a correlated filter | yes |
| Listing up to one row in 32, whatever the number of clusters | 2%. Without it larger clusters slowed a filter of 1% by a tenth | yes |
| Sifting in whole AVX-512 registers | 2% | yes |
| Packing the bytes that have a bit before listing them, with AVX-512 | 2% | yes |
| Asking for 6 KB of full vectors ahead, not 2 | *top* 2%, *768* none | yes |
| An AVX2 loop of its own for 384 dimensions | 2% | yes |
| 2.5 and 2.8 deviations around a refinement, not 2.6 and 2.9 | pays for the reads that larger clusters add | yes, for the default target |
| Fewer first clusters: a half; a quarter | *top* none; none. A quarter cost *384* and *768* 6% | only where they have 4,096 matches |
| A sieve of 2.0 deviations | 2 to 5% | no |
| 2.1 for the sieve, 2.3 for codes, and less for the first row | 4 to 6%, at a recall of 0.9993 | no |
| 1,024 planes for long vectors | 17% fewer codes, and no time, for 64 bytes a row | no |
| [A glance](prototypes/glance.patch) at the last 32, 48 or 64 bytes of a long code | loses 6% to the mended kernel | no |
| Other distances of prefetching, and other sizes of batch | none | no |

Looser tests were left alone because only 2.3 had been checked on the hardest data, and a twentieth of the time is not worth a class of data that fails.

## What was not built, and why
- **A long code's first signs in one aligned line.** The glance is that test without the new format: 1.9 lines where the whole code has 2.6, and half the arithmetic.
  It left 1,440 codes of 3,500 to be scored in full, and still lost. The rows that reach it have passed the sieve, which is nearly as sharp, so its own filtering is weak.
  An aligned line would save another 0.9 lines a row, or about a tenth of the time by the prices above. That is an estimate. It should pay more where the sieve is not in memory, or at 1,536 dimensions. Neither was tried.
- **Choosing the first clusters once for a namespace.** Halving them in every segment gained nothing, since a near cluster's rows pass the sieve anyway.
- **Scoring a far centroid only if one of its rows survives.** The sieve needs the centroid's distance to set a row's limit. Without it, signs must be of whole vectors, which was 3.3 times slower on rows with a large common mean.
  With larger clusters, centroids are 3 to 6% of the time.
- **Ending the copying.** All `memmove` and `memset` together are 2 to 4%. Most of it is the first touch of a filter's stored bitmap, which would miss the cache wherever it was read.
- **One radius for all segments** was there already: they share one shortlist, the nearest goes first, and forks share their bound.

## Wrong guesses
- I expected larger clusters to help the headline most. Its centroids are read in order and are short, so they were never the cost.
- A table that was loaded second was up to 13% slower than the first, with the same rows. Comparisons of cluster sizes are biased against the larger by that, and were first run with a worse bias: ten variants kept one table warm.
- The profile said that scoring at 768 dimensions waited for memory. Codes of the same size at 384 dimensions took under half the time, which showed that it was the kernel.
