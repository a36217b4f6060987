# Vector codes: how many bits, and in what layout

`search` below is `cargo run --release -p freshet-bench --example search --`. Times are one thread's CPU time on a shared
32-core Xeon (AVX-512 VNNI) whose load average was 30 to 150, so **they are good to about 1.5x**. Recall, bytes and ranges are exact.

## The problem
The first version (040c901) held a byte for each dimension. We had guessed that a million rows would need 1-2% of them scored. On the
benchmark's data it is 3.5%, and 25% when the filter excludes the query's neighbourhood. One core reads 10-20 GB/s, so bytes are time,
and at 8 billion rows they are also the memory bill.

## Options
One encoder and one kernel serve 1, 2, 4 and 8 bits: RaBitQ's unbiased estimate over a rotated residual, with more levels for more
bits. Rows within 1.6 deviations of the answer are measured in full. The table was made by having `code_width` in `build.rs` return
each width, all eight runs at once (load average 120), at 5b6d43b:

    search --segments 1000000 --classes none,equal-10%,contains-1%,away-50% --samples 300
    search --segments 250000 --dimensions 768 ...the same

| Bits | Bytes a row | Warm µs: none / 10% / 1% / away-50% | Least recall | Cold MB, none / 10% | Cold ranges, none / away |
|---|--:|---|--:|---|---|
| **1M x 128:** 1 | 24 | 417 / 403 / 300 / 2,993 | 0.949 | 16 / 31 | 138 / 743 |
| **2** | 40 | 371 / 357 / 230 / 2,513 | 0.960 | 18 / 42 | 72 / 212 |
| 4 | 72 | 426 / 388 / 225 / 2,426 | 0.965 | 21 / 73 | 52 / 50 |
| 8 | 136 | 556 / 366 / 245 / 2,966 | 0.964 | 28 / 137 | 55 / 44 |
| **250k x 768: 1** | 104 | 402 / 212 / 159 / 1,558 | 0.977 | 12 / 28 | 66 / 168 |
| 2 | 200 | 379 / 226 / 170 / 1,226 | 0.977 | 13 / 51 | 54 / 58 |
| 4 | 392 | 928 / 449 / 256 / 3,351 | 0.979 | 18 / 99 | 50 / 41 |
| 8 | 776 | 887 / 385 / 227 / 3,623 | 0.979 | 27 / 195 | 53 / 72 |

Every width takes two cold rounds, since true distances need the full vectors anyway. So bytes' usual advantage, needing no
re-ranking, is worth nothing here.

## Chosen
About 256 bits a row or more: 1 bit above 384 dimensions (256 until [rows were read from disk](row-reads.md#real-embeddings)), 2 bits above 64, and otherwise 4. At 128-d, 1 bit measures 280 rows in
full where 2 bits measure 53 and 4 bits 17 (20,000 rows scored, 2 deviations), and each is a block to fetch when cold. At 768-d, 1 and 2 bits
are as fast as each other and 1 bit is half the memory. Warm, at 128-d, the gain over bytes is modest and near the noise; the sure
gain is 3.4 times less to hold and to fetch. A segment of up to half a million numbers keeps 4 bits: with 2, an exact answer from
1,000 rows measured 250 of them and took 91 µs, against 26 and 26 µs.

**Layout.** Each row's code and factors lie together. Fast-scan's layout, which interleaves 16 or 32 rows, was *not built*: by our
arithmetic a 10% filter touches 81% of 16-row groups, and most queries are filtered. faiss's fast-scan is the measured stand-in, below.
What did matter was scoring a whole band of clusters in one call that loads ahead of itself. Together with not sorting the centroids, it took
a 1% filter on a million rows (10,000 scattered rows) from about 900 µs to 300.

## Against faiss
    benchmarks/faiss_ivf.py DATA_DIRECTORY     # 200,000 x 128 of legal text; faiss-cpu 1.16.1; Freshet at 8c5a1b6

faiss gets the best of Flat, SQ8, PQ4 fast-scan and RaBitQ fast-scan (the last two re-ranked) at 256, 1,024 and 2,048 lists, tuned to
recall 0.95 on the scored queries, with its filter ready-made. Freshet has no settings, evaluates the filter and reads the ids.
µs a query, in three alternating turns:

| Filter | Freshet | Its recall | faiss, one query a call | faiss, 1,000 in one call |
|---|---|--:|---|---|
| None | 84, 101, 81 | 0.968 | 75, 75, 69 (PQ4 fast-scan) | 51, 52, 51 |
| 10% | 100, 66, 70 | 0.978 | 138, 138, 137 (PQ4 fast-scan) | 85, 90, 88 |
| 1% | 67, 67, 67 | 0.990 | 169, 166, 162 (Flat) | 73, 76, 74 |

Filtered, we are about twice as fast, at higher recall. **Unfiltered is a miss**, by about 15% (faiss's single calls include Python's
overhead, so somewhat more). The profile of that case: scoring codes 35%, waiting for each batch's first rows 9%, keeping the
shortlist 15%, block lookups 6%. 5b6d43b took the branches out of the shortlist (97 to 88 µs), which about paid for the further
rows that 415f0b9 scores. We also aim above 0.95, and have no setting to aim lower.

Repeated at 85c17f6, with link-time optimisation: 76, 101 and 75 µs against 71-73 unfiltered; 63-66 against 131-134 at 10%; 65-66 against
160-167 at 1%. Closer, and still a miss unfiltered.

## What failed
- One pass of the Hadamard transform over each end of a 224- or 768-d vector left a dominant axis with equal coordinates, which
  all round one way. The test on awkward data found it; each end now gets two.
- Estimates need a floor for `f32` rounding as well as their statistical error, or exact ties fall off the shortlist.
