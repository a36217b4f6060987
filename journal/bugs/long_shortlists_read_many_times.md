# A cold search with a long shortlist read its segments many times over, and a deep one could outgrow a small node

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_cold_search_that_must_measure_most_rows_reads_neighbours_together` and `a_deep_cold_search_holds_only_a_window_of_rows` in `crates/vector/src/tests/uneven.rs`

## How it showed

By checking what [the one effort](paging.md) costs. A node had a `--memory` of 512 MiB, 16 MiB of cache and no disk, and the bucket took 20 to 100 ms. Its namespace had 250,000 rows of noise, of 768 dimensions and 384 MB.
A search for ten rows read 7 GiB in 78,000 GETs. One for 10,000 took the node to 603 MiB, and got a 429. `f357e41` had the same fault with its shorter lists: it read 3.4 GB, and reached 503 MiB.

## Cause

Rows were measured best estimate first. So each window read rows from all over a segment, with the gaps between them. A window also grew by 128 KiB for each row of the answer,
and rows that had first waited to be located then all asked for their vectors at once.

## Fix

Once a window has filled up, the rest are measured in the order in which they are stored. The answer does not depend on that order. A window has at most 96 MiB and 65,536 rows, and ends before the next begins.
Both tests fail without this. The search for ten rows now reads 521 MB in 1,379 GETs, and that for 10,000 is answered within 284 MiB.

## Cost

A cold search for thousands of rows takes more rounds.

## Attempts to break it

Its author's node answered at top 10, 1,000 and 10,000 on those rows, on 500,000 of noise of 128 dimensions, and on 60,000 real passages of 768. Of 24 queries at once it answered 4 to 7,
where `f357e41` answered 5 to 14, and gave the others a 429. It stayed under 451 MiB. The bound on rows that wait to be located has no test of its own.

Someone else found that it did nothing for [further vectors](further_vectors_read_many_times.md). On a like node with 64 MiB of cache, rows of 10 KB were returned at top 10 and 1,200, and their ids at top 10,000, within 375 MiB.
At top 5,000 the rows got a 413, where `f357e41` gave a 429 and reached 514 MiB. Of 16 cold searches of a further vector at once, 11 to 16 were answered in four runs, and the others got a 429, as the next query could. `f357e41` answered all 16 in two runs.
