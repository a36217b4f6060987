# The tail's exact scan

## The problem
The tail is scanned by every query, exactly. At 768-d, 15,000 unindexed rows as bytes are 11 MB, several times what the search of a
250,000-row index reads.

## Options
A code whose error is at right angles to its row gives a strict bound that shrinks with the true distance (see `codes.rs`), which is tighter than
one in terms of the query's length. That reopened 4-bit codes, which an earlier study had ruled out. Rows of a 15,000-row tail that got past
a first prefilter, with the index's answer as the seed and no filter (throwaway harness):

| Data | 4 bits | 2 bits |
|---|--:|--:|
| Generated, 128-d | 7 | 1,400 |
| Legal text, 128-d | 40 | 1,700 |
| Legal text, six rows joined to make 768-d | 350 | 13,400 (prefilter left out) |
| Gaussian noise, 128-d | 1,100 | 14,800 (prefilter left out) |

*The program behind this table was not kept, so the table cannot be reproduced from this repository.*

So rows pass a 4-bit prefilter, then one of bytes, and are then measured in full. The first is left out for a while whenever it lets
most rows through, so that the worst case stays near that of bytes alone. It costs half as much again in codes, and encoding
went from 0.35 to 0.8 µs a row at 128-d (3 µs at 768-d).

## Measured
    cargo run --release -p freshet-bench --example search -- --segments 0 --tail 684000 --dimensions 768 --scan

2.1 GB of generated vectors, one core of a busy machine, five turns, at 5b6d43b. Bytes alone is the same build with the first prefilter switched off.

| | ms a query | Times faster than `f32` | Target |
|---|---|---|---|
| AVX-512 scan of `f32` (9-10 GB/s) | 207-233 | | |
| Bytes alone | 46-49 | 4.5-4.6 | 4 |
| **Both prefilters** | 28-31 | **7.1-8.0** | 4 |
| Bytes alone, 8 sharing a pass | 14 | 15.0-15.4 | 20 |
| **Both prefilters, 8 sharing a pass** | 10.6-11.9 | **18.7-22.0**, median 19.9 | 20 |

Sharing is at its target and no better. It was 14-15 until the query was rotated once for the whole tail rather than for each chunk, and a
shift came out of the kernel. Searches share only the trip to memory: each scores a window while it is in the cache, under its own filter
and bound. A kernel that unpacked each code once for several queries would go further when their filters agree; it is not built.

On Gaussian noise (`--noise --tail 200000`) the first prefilter is of little use, and the gains are 4.4 alone and 12 shared.

Sharing pays less as the tail shrinks (`--tail` and `--dimensions`):

| Tail | Alone, ms | 8 sharing, ms |
|---|---|---|
| 87,000 x 768 (the backlog limit) | 4.1-5.0 | 1.6-1.8 |
| 15,000 x 768 | 0.6-0.7 | 0.3-0.4 |
| 15,000 x 128 | 0.1-0.2 | 0.1 |
