# A cold search of a further vector read its segments many times over

- **Status:** fixed
- **Harm:** lost service
- **Test:** `a_cold_search_of_a_further_vector_reads_neighbours_together_too` in `crates/vector/src/tests/uneven.rs`

## How it showed

By attacking [long_shortlists_read_many_times](long_shortlists_read_many_times.md). A node had 512 MiB, 64 MiB of cache and no disk, and the bucket took 20 to 100 ms. Each search was of a namespace's second vector.

| One search | `f357e41` | With [the one effort](paging.md) | With this fix |
|---|---|---|---|
| Top 10 of 150,000 rows of noise, of 512 dimensions and 154 MB | 810 MB, 3.9 s | 3,323 MB, 12.8 s | 311 MB, 2.0 s |
| Top 1,000 of those | 953 MB, 4.4 s | 3,543 MB, 15.2 s | 348 MB, 1.9 s |
| Top 10,000 of 60,000 real passages, of 768 dimensions | 95 MB, 0.6 s | 1,392 MB, 4.4 s | 284 MB, 1.1 s |

Each figure is one run on a very busy machine. The last column is of a development build, and its answers were those of the column before.

## Cause

The rest of a shortlist was sorted by the positions of its codes. Those of a further vector have nothing to do with the order of the rows, so every window read from all over the segment. The bytes so grew with the square of its size.

## Fix

The positions are turned into rows first, a window of the mapping at a time, and the rows are sorted. The test takes 14 rounds without this, and allows 7.

## Cost

One more round, if the mapping is not cached.

## Attempts to break it

No mapping was large enough to need a second window, so the test was run once with windows of 100 KiB. The answer was still that of a warm search.

Someone else searched 60,000 rows with two vectors of 768 dimensions on a real node with no disk cache. Half of the further vectors were nearly the same. With a `top_k` from 10 to 10,000, with and without a filter, every answer had
distinct rows and true distances, and recall against an exact search rounded to 1.000. A first search for ten rows took 4.0 s, against 7.5 s on `f357e41`. That the windows of a large mapping make progress was only read.
