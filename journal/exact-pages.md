# Pages are exact, and standings are gone

## The problem
Two bugs gave wrong answers in plain use. Of 500 walks of five pages on real passages, 17 [lost a row for good](bugs/cursor_skips_row.md).
Across indexing, 2 of 500 walks [by `offset`](bugs/offset_pages_shift.md) repeated a row, and 10 lacked one.

Both pages argued that no fix was possible. Their proofs assumed that a first page looks like any other query. It need not: the manual's loop
already sends `"after": null`, and a loop by offset sends `0`.

## The options
| Option | Warm top 10; top 100, on 200,000 x 128 real rows | Cold bytes | Rows missed in 1,000 queries |
|---|---|---|---|
| Standings, as before | 0.27 ms; 0.59 | 8.1 MB; 8.9 | 4; 28 |
| **Six deviations in every test** | 0.61; 2.6 | 11.7; 20.9 | 0; 0 |
| Send pages to `kNN` | 25-70 | 106 | 0 |

Six deviations need no state, so they hold across merges, nodes and `limit.per`. Small segments have always been searched so.
A code of four bits that clips a coordinate errs by two or three times the mean, which would leave it only two or three deviations. So a page takes each error to be at least 0.7 of
its segment's worst. Taking all of the worst made a deep page of 32 dimensions measure 5,634 rows of 6,000.
The `offset` of a fusion makes a page of each of its queries.

## What went
A *standing* ranked a row where a search first became sure to measure it, so that a shallow answer was the start of a deep one.
Each row that entered the answer had its centroid decoded, its vector rotated twice, and its refinement made again, to find its *floors*.
Parts of a spread namespace sent *fallbacks*, and a snapshot had to know whether it was divided. All that is deleted.

The cost: a client that omits `offset` from its first page can meet a repeat on its second, which was [mended later](first-pages.md). Which rare rows a plain search misses may now
depend on what is cached, and on how its threads interleave.

A hit's encoding is frozen, so the field of its standing stays, unused. Merging now sorts, so it does not matter in which order an older holder sends its hits.
While a holder of the older build answers, its part of a page is only as exact as it was. That build is `78f40ed8`. Later releases run beside `dae61b6f` at the oldest, whose holders are exact, so nothing asks an older one for `kNN`.
