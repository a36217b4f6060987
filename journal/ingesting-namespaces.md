# Queries of a namespace that is ingesting, and what is left of the headline

## The problem
The headline takes 0.62 ms of CPU a query, against an aim of 0.5, and `matters` 1.63 against 1.0. In `casewise`, a query of the ingesting namespace [took 4 ms of search](hot-sets.md), with 41 segments and a tail of 27,000 rows.
**Beside a large tail, the p99 fell by 38 to 67%, and the CPU by 4 to 9%. The headline and `matters` have no such tail, and were not timed again. Both aims are still missed.**

All runs had seven cores of a Zen 5 at a load of 45 to 90. Builds ran side by side over the same seconds, so compare only within a pair. The older build is `02939273`.

## A shared pass took queries that had nothing to share
From 16 million numbers on, which is 22,000 rows of 768 dimensions, every search of a namespace went through a [shared pass](tail-scan.md) over its tail. That was measured on a tail alone, without filters. On a node it has three costs:

- A pass searches its queries' segments too, one after another, and only two passes run unless they are full. So a query waited for up to seven others.
- A pass cannot [read in place](rows-where-they-land.md). Each round of reads went to another thread and back, and then to another pass.
- Keyword searches took part, and shared nothing.

Under a filter of 10% a query scans 2,700 of those 27,000 rows, and two such queries have 270 in common. So the limit now counts the rows that pass the filter. A search finds those on its usual lane, and goes on there unless they are many.
A namespace without segments still sends every search to a pass, since that then has nothing to read.

    freshet bench matters --scale 0.0625 --nodes 3 --indexers 1 --memory-share 0.45 --query-rate 300 \
      --write-rate 100 --rows-per-batch 10 --warm-up 24 --seconds 12

The indexer was killed as the warm-up began, so that the tail had about 24,000 to 36,000 rows, in entries of 45. These are release builds under `FRESHET_SIMD=avx2`. The newer also had the hashed block maps and the sifting of minor segments, described below. With so few segments those hardly apply.

| | p50; p99, ms | Nodes' CPU, ms a query | Samples in the threads that read for others |
|---|--:|--:|--:|
| Before | 18.2; 102 | 4.48 | 14.5% |
| After | 9.2; 50 | 4.09 | 2.3% |
| Before | 9.2; 85 | 4.81 | |
| After | 6.6; 28 | 4.61 | |
| Before, with all rows in memory and 500 queries a second | 3.5; 15.4 | 2.65 | |
| After | 2.9; 9.6 | 2.54 | |

The CPU includes the writes and the audits. No answer was wrong, and no class had a recall under 0.998. The cores were crowded, which lengthens every wait, so expect less of a gain in latency on a quiet machine. It was not timed in `casewise` itself.

| Weighed | Why not |
|---|---|
| No passes for a namespace on disk | Unfiltered queries of a full backlog would take 4.5 ms each, and not 1.7 |
| Search the segments in place, and share only the tail | The rows that it has read would have to be carried to the pass, or be read again. Few queries are left to gain |

## Smaller changes, each by itself
| Change | Gain | Kept |
|---|---|---|
| The hidden rows of 16 entries of the tail are loaded at once | In the run above, with debug builds at half the rate, selecting the tail's live rows fell from 1,309 samples to 484, of 38,000 | yes |
| The tail's 4-bit codes are used from 8 rows of an entry on, at 768 dimensions, and not from 48 | With a tail of 60,000, in three pairs: 12% under filters of 10%, and 7% under one of 5%. Filters of 1% lost about 5% | yes, but from 16 rows on, which those do not reach. That was not timed again |
| The ninth and later segments find their block maps by hashing | With 41 segments of 2,000 rows, those look-ups fell from 3.2% of the profile to 1.4% | yes |
| [Sifting a small segment](prototypes/sifting-minor-segments.patch) that has under a quarter of all matches | With 41 segments, 3% in the mean of 17 filters, and 5 to 15% under those of 10 to 19% | no: see below |
| Prefetching filters beyond the 16th segment | None | no |

**The sifting lost on hard data.** With ten segments of 4,000 rows it was 11 to 15% slower at top 10 on noise, near copies and a large mean. On noise, recall fell from 0.999 to 0.996. The patch applies to `02939273`.

## Why the headline's recall fell
The lowest class had gone from 0.999 to 0.997. `search --mix 8500` has exact counts, with each suspect taken back by itself:

| | Recall: all; the busiest namespace; its lowest class | Rows measured | Lines of signs |
|---|--:|--:|--:|
| As it is | 0.9995; 0.9991; 0.997 | 52 | 5,284 |
| Without [the angle](fewer-rows-read.md#a-codes-error-comes-only-from-across-its-residual) in a code's margin | 0.9998; 0.9995; 0.9985 | 62 | 5,284 |
| With the sieve at 3.1 deviations, and not 2.3 | 0.9995; 0.9991; 0.997 | 53 | 7,233 |

**It is the angle, and not the sieve.** That costs three true neighbours in 10,000, and spares a sixth of the rows that are read, which matters beyond memory. It stays, since the target of 0.95 allows 500. A `recall_target` from 0.98 up has the wider margins.

The added GETs are [the reading back of the last entry](the-bill.md#why-the-headlines-gets-rose-from-427-a-second-to-601).

## What is left
**The headline.** A quarter of it took 0.50 ms a query on three nodes, and three tenths with larger namespaces 0.59 on two. In the second profile the vector kernels have 15% together, and no other module of ours has over 3.1%.
In the first, sending has 13%, most of it in loopback's TCP. Zeroing fresh pages had 5% while followers were still downloading, and nothing after ten seconds of warm-up.

**`matters`** makes 27 to 29 reads a query, audits included, for an answer of ten rows. Its 1.9 ms here were:

| Part | % | For each query |
|---|--:|---|
| Searching, outside Linux | 22 | |
| The network threads, outside Linux | 20 | |
| Their system calls | 16 | 5.3 sends, 5.6 receives and 4.8 sleeps, with the writes' |
| Reads in place, in Linux | 12 | 1.7 rounds |
| Tokio's threads | 13 | 1.8 sleeps, mostly for the writes |
| The query lane and the threads that read for it, which includes the audits | 12 | |

So free searches and reads would still leave over 1.0 ms here. At 250 queries a second each has a roll call to itself, and every step wakes a cold core.

**Reading the thread's clock** is 5.5 system calls a query in `matters`, and 0.4% of its CPU. In the headline it is about 1% of the samples, counting any switch of thread on the way out.
Brief searches could go by the wall clock, but that grows whenever cores are short, and the figure decides how many replicas a namespace gets. It was left alone.

## Wrong guesses
- I expected the tail's scan to be most of the ingesting namespace's search. Alone, 41 segments and that tail take 0.9 to 1.3 ms in the mean, and all 4-bit codes together are about a tenth of it. The rest is spread over the segments.
- I expected the reads to be what `matters` could lose. They are an eighth of it.
