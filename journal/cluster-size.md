# The size of clusters, and what a scored row costs

Figures are from `search --efforts` (`cargo run --release -p freshet-bench --example search --`), with the constants of `build.rs`, `kmeans.rs`, `home.rs` and
`frontier.rs` changed by hand. The machine's load average was 50 to 90, and one run's time varied twofold, so times are the least of twelve. Counts are exact, and include centroids.

## The problem
Clusters had half the square root of a segment's rows: 520 at a million. A study with exact distances had found that clusters of 128, placed with more care, need a fifth of the rows.

## Smaller clusters score fewer rows
Top 10 on a million real chunks, with questions. Each cell is recall / codes scored.

| Rows in a cluster | No filter | 10% | Away from the query | CPU to build |
|---|---|---|---|--:|
| 520 | 0.947 / 104,000 | 0.934 / 14,400 | 0.922 / 81,700 | 18 s |
| **260** | 0.951 / 72,000 | 0.941 / 14,200 | 0.914 / 70,400 | 17 s |
| 130, with 1,024 neighbours and 24 first groups | 0.943 / 37,000 | 0.937 / 10,600 | 0.902 / 31,500 | 34 s |

## But each cluster costs as much as dozens of rows
A cluster must be ranked, its part of the filter read, and its codes located. With 130 rows the unfiltered search above scored a third of the codes in three quarters of the time, and
the 10% filter was slower. Under a filter of 1%, a cluster has one match, and its centroid is larger than that row's code. Filtered queries are the main job.

Generated rows at 128 dimensions, in µs, summed over the 17 classes of filter at the same step of effort:

| Segments | Half the root | A quarter |
|---|--:|--:|
| 800,000, 150,000 and three small ones | 6,970 | **5,840** |
| 200,000 and 30,000 | **1,840** | 2,190 |
| 40,000 and 5,000 | **770** | 900 |

So clusters now stop growing at 256 rows, until a quarter of the root passes that. Small segments are as they were.

## What did not pay
- **Less work for each cluster** (in 11412a3, whose message names only its other change). One pass now lists a whole batch of clusters, the kernel has no test for the
  end of a batch, bands are chosen without a bisection over all centroids, and buffers stay with the thread. We hoped for a quarter. It measured 4% faster on 230,000 rows
  and 12% slower on 9,000, both within the noise. It was kept for the 5 to 20 allocations that it saves each query. The profile is flat: the kernel takes 19-31%, and nothing else over 7%.
- **Codes interleaved in blocks, with the filter as a mask,** were estimated and not built. A block of 16 rows is 640 bytes at 128 dimensions, so a row that a 1% filter picks out would
  cost six times the memory traffic that it does now, and a dense scan is limited by memory either way. It needs a second copy of the codes to pay.

## What came next
[Signs and corrections](signs-and-corrections.md) has narrower centroids, tiles as a second copy, dropping empty clusters, and further bits for the shortlist.
Vectors of over 384 dimensions then got clusters of half the size. A second code for rows near a border has not been tried.
