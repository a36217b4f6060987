# The vector stage of the headline

## The problem
[The sieve](sieve.md) made searches two to three times as fast in a loop, and [hardly showed in a cluster](headline-with-sponsors.md). On the measuring machine, which has only AVX2, the vector crate took 36% of a query's 1.07 ms.
The aim was a third of that. **It was missed: the stage takes about three quarters of its time here, and [gained little or nothing there](#results).** Building an index takes a third to a half.

Times here are of a Zen 5 with `FRESHET_SIMD=avx2`, at a load of 30 to 150 on 32 cores. Variants in one process took turns query by query, and agree to 2% unless it says otherwise. Separate processes differ by a fifth. Counts are exact.
The *mix* is the headline's 1,000 namespaces and 17 filters, with the filters ready-made and no tails.

## Why the gain did not show
- **The measuring machine is three times slower at everything.** Sifting took 131 µs a query there and 38 here, and scoring 95 and 22. Listing bits waits for no memory, and took 13 and 4.3.
- **A loop keeps its data in the L3 cache.** One copy of the mix that got eleven queries in twelve took 130 µs. Another, of about the same cost, got the twelfth and took 185.
- **The hot namespace's folds had no sieve.** They have about 9,000 rows, and a sieve began at 16,384.
- One early profile was of a build with 16 units of code generation, where the kernels called `Zip::new` out of line. Time only the release profile.

## The roofline
From memory, a line in a run costs 4 to 5 ns here, and one alone 6 to 8. Runs of 4 to 128 KiB, in 1 to 24 streams, differed by a quarter at most. So no layout helps much, and only fewer lines can.

| Stage, for a mean query of the mix | Lines before | Now | Least µs now |
|---|--:|--:|--:|
| Signs and bounds | 8,050 | 7,450 | 30 |
| Codes of rows, at about 1.3 lines | 6,200 | 4,600 | 25 |
| Centroids | 900 | 900 | 4 |
| 60 full vectors, with the look-ups that find them | 700 | 700 | 6 |
| The filter's words | 400 | 400 | 2 |

That is 67 µs, where the stage took 136 to 168. **So a third was below the roofline of this design.** Sifting now runs at 3.4 ns a line.
The rest is arithmetic. A mean search of 200,000 rows runs 1.04 million instructions: 25% sift, 16% score, 7% plan, 5% list, and no other function of ours has over 4%.

## Results
Each pair is before and after, in separate processes.

| | µs a query | µs to index a row |
|---|---|---|
| The mix, three runs | 136, 168, 166 → 111, 108, 134 | |
| 1M x 128, no filter | 598, 739 → 537, 425 | 18.8 → 8.4 |
| The same, 10% | 586, 731 → 449, 333 | |
| The same, 1% | 202, 246 → 229, 183 | |
| The same, away from the query, 50% | 1,064, 1,302 → 957, 787 | |
| 200,000 x 768, all filters | 233 → 217 | 78 → 24 |
| 100,000 real passages x 384, all filters | 120 → 110 | 36 → 12 |

With AVX-512 the million rows take 381, 310, 158 and 696. No mean recall was under 0.999. These runs had one line of bounds, and not two: see below.

**The measuring machine did not confirm the gain.** With 256 planes and the new kernel, but before small segments had sieves, sifting and scoring still took 0.23 ms a query, and the crate 40% of the nodes' CPU. That was at 20,000 queries a second,
and the earlier profile at 15,000. So they may be bound by the memory that its cores share. Its indexers fell to 0.5-1.6 cores, along with other changes to folding.

A sieve costs storage. In the counted costs, giving one to small segments raised the bytes that steady writing puts in the bucket by 12%. It cut a small namespace's search from 4,801 codes to 428, and 160 lines of signs.

## Each change by itself
| Change | Gain | Kept |
|---|---|---|
| 256 planes at 128 dimensions | 4% of the signs, and 20% of the codes | yes |
| A sifting kernel in intrinsics, with equal weights, and each cluster's terms in one pass | about 7%, between processes. Equal weights let 7% more rows through, for 3% fewer signs | yes |
| Listing a tile's sparse strips together | 5%, give or take 4 | yes |
| Loading the scattered rows of an exact scan together | 3% of the mix, give or take 4. About half of `kNN` or an audit under a filter of 10%, at 128 dimensions | yes |
| Limits worked out once for the process, and not for each query and segment | 3%, by the profile | yes |
| A sieve from 4,097 rows | 2%, and 17% of the codes | yes |
| Full vectors asked for 2 KiB ahead, and not sixteen at once | 12% at 768 dimensions, and none at 128 | yes |
| One line of bounds for 512 rows, and not three | It passed the benchmark's rows, but let 24% more of real passages through, whose lengths vary | two lines, which lose nothing |
| Codes of 4 bits at 128 dimensions | 2 to 5%, and half the full vectors, for 32 bytes a row | no |
| Codes of 2 bits at 768 dimensions | 22% on real rows, and 21 full vectors for 47. But the index would grow from 4% to 6% of rows with text | no; worth trying where rows are on disk |
| Centroids of 2 bits; clusters of 120 or 450 rows; 8 or 48 nearest clusters first; batches of 256 or 3,000 rows | none | no |
| Knowing the answer's radius beforehand | 2%, so no better order of tiles can pay | |

Sharing a scan among waiting queries was not built. Two queries each read about 28 planes of 256, so they have a ninth in common.

A search's forecast now counts 8 bytes for a sifted row. A million rows had been forecast at 4 ms, and so always changed threads.
Audits may overdraw by 100 ms for each doubling of their price, and not 250. A busy node's price doubles about 14 times after a start, which was most of their half a core in a short run.

## More planes than dimensions
With [a second rotation](bugs/pages_across_warming.md), the [sieve](sieve.md) can have any number of planes. A query then has larger coordinates to choose from.
These are means over the headline's filters at top 10, on 200,000 rows of 128 dimensions.

| Planes | Bytes a row | The benchmark's rows: lines of signs; codes | The same, away from the query | Real text |
|--:|--:|---|---|---|
| 128 | 16 | 9,256; 4,717 | 26,232; 17,606 | 6,340; 3,273 |
| **256** | 32 | 8,853; 3,751 | 29,574; 9,859 | 5,931; 2,931 |
| 512 | 64 | 8,226; 3,330 | 27,212; 8,127 | 5,555; 2,714 |

512 were no faster than 256, for twice the memory.

## Building
Clustering had a kernel for many rows at once only under AVX-512. One for AVX2, a rotation that stays in registers, and rotating a row once for its code and its signs took 200,000 rows from 25 µs a row to 11.
Each row was then still compared with 768 centroids, twice, which had been for searches that stopped early.

| Neighbours; passes | µs a row, roughly | Lines of signs; codes |
|---|--:|---|
| 768; 2 | 11.0 | 8,683; 4,115 |
| 256; 2 | 10.1 | 8,692; 4,119 |
| 96; 2 | 6.1 | 8,785; 4,158 |
| 256; 1 | 8.0 | 8,852; 4,160 |
| no pass | 7.4 | 9,128; 4,259 |

It is now 128 and 2. A row is still rotated a second time, to find its home, since keeping the points would double a job's memory. Homes are now a third of the arithmetic.

## Hard queries
Milliseconds without a filter, on 100,000 rows of 128 dimensions, or 60,000 of 768. One run each.

| Rows | Before | After | `kNN` |
|---|--:|--:|--:|
| Noise, 768 | 31 | 16 | 19 |
| Near copies of three rows | 28 | 11 | 8.4 |
| Exact copies of three rows | 14 | 20 | 9.0 |
| All equally far, 128 | 35 | 26 | 7.5 |
| All equally far, 768 | 94 | 51 | 14 |

A long shortlist was sorted and read in random order. Now only its best 1,024 rows are, and the rest are read as they are stored. While rows are in memory, estimates no longer set the cutoff, so there is no second pass.
Asking for vectors only 2 KiB ahead later took a third off the last line. Other runs of exact copies gave 32 before and 14 after, so that line is noise.
At 128 dimensions the shortlist and the look-ups still cost twice what measuring does. A plain scan cannot take over, since a row's [standing](bugs/paging.md) needs its code.
