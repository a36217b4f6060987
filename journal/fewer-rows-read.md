# Reading fewer full vectors

## The problem
Beyond memory, a query took 1.57 ms where the aim is 1.0, and made 38 to 48 reads. In memory, the headline's searches were to fall from 175 µs towards 130, and those of
[4 million real rows](order-of-tiles.md) from 45% of `78f40ed8`'s CPU to a third.
**Reads fell by a sixth, and by over half in small segments. The headline's searches gained nothing that a clock shows, and the third is still missed.**

Times are CPU time under `FRESHET_SIMD=avx2`, on an Ice Lake at a load of 80 to 100 on 32 cores. Variants took turns query by query in one process, and agree to 1 or 2%. Those that need
other segments ran at the same time on one core, and agree to about 5%. Counts are exact. Each figure is a mean of the headline's 17 filters, at top 10.

| Load | Rows in each segment |
|---|---|
| *mix*, *mix-768* | `search --mix 3400`, at 128 and 768 dimensions |
| *generated* | 120,000, 8,000 and 2,000, of 768 dimensions |
| *768*, *384* | Real passages with questions: 24,000, 4,500 and 1,400; and 80,000, 16,000 and 3,500 |
| *small* | 3,000 real passages of 768 dimensions |
| *law* | 200,000, 40,000, 8,000 and 2,000 from `benchmarks/legal_rows.py`, with all four kinds of query |

## Results
The builds before and after ran at the same time on one core. They drifted apart as they ran, so **trust the counts,** and take the times only for a direction. Each time is the change in one run, of two.
This table and the hard sets also had the larger clusters, which were then taken out. Without them reads are 1 to 4% fewer, and times up to 8% longer.

| | Reads from disk | GETs for rows | MB when cold | Time in memory | Time from disk |
|---|--:|--:|--:|--:|--:|
| *generated* | 33.2 → 27.4 | 29.5 → 25.7 | 39.3 → 34.7 | -4%, -35% | -9%, -17% |
| *768* | 26.4 → 23.6 | 21.0 → 19.3 | 13.7 → 13.2 | 0, +2% | -3%, -8% |
| *384* | 46.5 → 40.0 | 87.9 → 76.6 | 32.9 → 29.6 | -3%, -2% | -11%, -6% |
| *small* | 86.8 → 33.2 | 10.8 → 13.7 | 6.5 → 5.5 | -45%, -47% | -57%, -60% |
| A million rows like *law*'s in one segment, under 100, 10 and 1%, run once | 57 → 45 | | 286 → 253 | +5% | +1% |

The *mix* took 252 and 250 µs, and measured 62.5 and 52.5 rows. Cold searches took no more rounds in the mean. *Small* makes more GETs, for fewer bytes: its rows had been so many that they joined into long ranges.
No whole node was timed afterwards, nor 4 million rows, nor Qdrant.

## Where the time was
In a node under `matters`, the vector crate was only 26% of the CPU. The kernel was 30%, and finding, copying and verifying records about a tenth. So reads came first.

A mean search of *generated* touches 19,000 lines of memory: 7,300 of signs and bounds, 7,300 of codes, 3,000 of centroids and 1,500 of full vectors. At 6 ns a line that is 116 µs, where it took 256 on the busy machine.
Scoring and sifting were 47% of that, and nothing else over 4%.

## A code's error comes only from across its residual
An estimate is off by `2 (p - x) . e`, where `x` is the row and `e` its code's error. We had allowed for the whole distance `|p - x|`. But the scale makes `e` orthogonal to the row's residual, so only the
part of `p - x` that lies across the residual counts. The centroid, the row and the query make a triangle. Two sides are known, and the code's scale gives the third to a few percent, so no format changed.

For a near row on real text, that part is about seven eighths. So what we called 2.5 deviations was about 2.8. Now 0.4 to 0.6% of the rows on an answer's very edge fail their codes, where 2.5 stands for 0.62%.
This spends slack that the promise never counted on. It is not free: the mix's recall went from 0.9998 to 0.9994, and on 16 hard sets the lowest was 0.993, warm or cold. Those were noise, near copies, boilerplate,
large means and unequal groups, of up to 60,000 rows, at top 1 and 10.

Pages, small exact searches and targets from 0.98 keep the old margins.
The old margins also hold for a row nearer than half its residual's length, for which a few percent of that length are too much.

## Each change by itself
| Change | Gain | Kept |
|---|---|---|
| The error across the residual | Reads: *generated* 33.9 → 28.7, *768* 26.8 → 25.0, *384* 48.0 → 41.5, *law* 67 → 52. In memory, 1% of the time | yes |
| Refining only rows that their own margins admit, and not all that pass the quick test | 40% fewer refinements; 1 to 4% of the time, and 2 to 5% from disk | yes |
| Two bits for long vectors in segments of up to 4,096 rows. They had one and no refinements, and their searches often allow six deviations | *mix-768* measures 28 rows for 46, and *small* reads 33 for 87 | yes |
| A sieve for those segments, used where a third of the rows match | 12% without a filter, and 2 to 4% in the mean | yes |
| The same wherever 800 rows match | No further gain, and a loss of 18 to 30% under two correlated filters | no |
| [Clusters twice as large](prototypes/larger-clusters.patch) for long vectors | Half the centroids; *generated* 8%, *law* 5%, and 1 to 3% from disk. Reads rise by 1 to 4% | no: see below |
| Three times as large | No more | no |
| Ranking up to 64 matches by their codes, with a page's margins | In memory, one row fewer in the mean and no time. A test reads under half of 60 matches | where rows are not in memory |
| More caution in radii from estimates | Second passes had risen from 0.2 to 0.8% of the searches from disk, and are back | yes |
| Prefetches spread through the AVX2 kernel; into the second cache; half as far ahead | 0 to 2%; none; none | no |
| Dearer codes in the sieve's schedule; fewer first clusters; listing one row in 64 | none | no |
| Prefetching the look-ups of refinements; larger batches and steps; measuring early sooner or later | none | no |
| A more cautious first wave from disk | 0.13 fewer rounds for 0.9 more reads, which is even | no |

**The larger clusters lost a row in a test** that compares a warm and a cold answer: the cold search missed its ninth. That may be a code's ordinary bad luck in a new layout, but it was not shown to be.
We first blamed the narrower margins, and gave the highest targets their old ones back. The row stayed lost. So the clusters are as they were, and the patch applies to the commit that adds it.

## What was not built, and why
- **Sifting more deeply.** Half of the signs of real text are read at 96 planes or more, where lines leave 20 to 100 rows. By arithmetic, 256 weighted planes would spare 104 lines of codes for 128 of signs.
- **Sifting more deeply when codes are on disk.** The cache never has a sieve without its codes. It would first need the sieve as a part of its own, ranked before them, and
  [a simulation](beyond-memory.md#what-saves-most-for-a-byte) left 60 reads even for an ideal one.
- **A sieve for the tail.** One bit at six deviations would read a quarter of the bytes at 768 dimensions. But the tail is promised to be exact, and two bits at their worst error rule out little on real text.
- **A looser sieve.** Finer steps or a smaller margin for the query's rounding look like efficiency, but only spend the same slack as fewer deviations would.

## Wrong guesses
- I expected the waits for codes to overlap better with finer prefetching. Half of the kernel's samples are at its prefetches, but those are the limit on loads in flight, wherever they stand.
- I expected ten rows fewer to show in the mix. Working out the angle of each row that passes the quick test probably takes the time back.
- The mean hid a loss. Sifting small sets of matches gained under dense filters and lost under correlated ones, and only a table by filter showed it.

## Planning at 2,000 segments
The owner plans its indexing again after every commit. Four steps of that compared each segment with every other. These are µs, for the functions alone, when every segment has a hidden row.

| Segments | 20 | 200 | 2,000 |
|---|--:|--:|--:|
| Whether a checkpoint is due | 0.3 → 0.1 | 20 → 0.5 | 1,750 → 5 |
| Which segments the last one covers | 0.5 → 0.9 | 36 → 15 | 1,470 → 206 |
| When each must be purged | 0.5 → 1.2 | 26 → 17 | 2,390 → 256 |
| The dates of hidden rows | 0.4 → 1.2 | 17 → 16 | 1,570 → 152 |
| Choosing a merge, among families of 16 | 1 → 1 | 9 → 9 | 78 → 61 |

So a commit's plan takes 0.7 ms where it took 7.3. The old and new choices of merges and checkpoints agreed on 300,000 random lists of segments.
Publishing a merge still makes a few such passes, the head still lists every segment, and random ids are still looked up in each.
