# Recall on classes of data that the index had not seen

[Each stopping rule that was fitted to our data failed on the next](search-effort.md), so the [audits](recall-audits.md) needed a test on data that played no part in their design.
Ten classes were written without reading the index or its controller, and fixed before any was measured. These are their first results. Every run is here.

The claims under test, at the default target of 0.95:

| Claim | Result |
|---|---|
| Mean recall is at least 0.92 at top 1, 10 and 100: at first and later, warm and cold. | It held. The lowest in the ten first runs is 0.957, and of any run 0.952. |
| Under 1% of queries at top 10 get less than 0.5. | It held. The most is 0.3%. |
| The reported recall is within 0.02 of brute force. | It held in the ten first runs, at worst by 0.019. It was **missed in two of nine further runs**, at top 1: by 0.039 and 0.024, both too low. |
| A row is found by its own vector at top 1. | It held in samples: none was lost in 182,000 warm queries and 1,900 cold ones. Zero vectors were not asked for. |

## The classes

| Class | Rows | Vector | Metric | What could hurt |
|---|--:|---|---|---|
| `hashed_words` | 100,020 | `[768]f16` | cosine | Sparse, non-negative TF-IDF of real passages. Queries have twelve words |
| `sign_bits` | 200,000 | `[256]i8` | Euclidean | Real embeddings as zeros and ones, with many ties |
| `recommender` | 300,000 | `[65]f32` | Euclidean | Largest inner product: the answers are rare, long items, and queries are far from every row |
| `raw_features` | 400,000 | `[16]f32` | Euclidean | Heavy tails, and scales that span four orders of magnitude |
| `cross_modal` | 100,000 | `[1536]f16` | cosine | Queries have another offset and other directions than rows, which have six outsized coordinates |
| `sensor_windows` | 200,000 | `[96]f32` | Euclidean | Overlapping windows of time series, which lie on curves |
| `two_models` | 197,750 | `[256]f32` | Euclidean | Real rows of two models, one about eight times as long, and 2% of zero vectors |
| `other_titles` | 197,750 | `[128]f16` | cosine | Real rows. Each query's filter removes the three titles that are commonest around it |
| `rim_filter` | 250,000 | `[192]f32` | cosine | The filter keeps the 2-30% of rows that are farthest from their clusters' centres |
| `holes` | 222,605 | `[256]f32` | cosine | Real rows. A fifth are overwritten, whole subjects are deleted, and queries ask for those subjects |

Run one with `benchmarks/recall_classes.py PROGRAM CLASS --material FOLDER`. The generated classes need no folder. The others read files that are not in the repository,
all made from the US Code: `passages.jsonl.gz` (a `text` on each line), `chunks.npy` (1.08 million x 256), and `legal-128.npy` (200,000 x 128) with `legal-128-attrs.csv` (a header, then each row's title first).

## First results

Three figures in a cell are for top 1, 10 and 100. Each depth had a fresh node on a bucket that had never been queried, and 2,250 distinct queries: 250, 1,500 between, and 500.
*Cold* is 250 queries to a node that can cache nothing. *Poor* is the share of queries at top 10 under 0.5. *Lost* counts rows that their own vector did not find, of 2,000 and of 100.
At top 1 and a recall of 0.97, the standard error is 0.011 for 250 queries and 0.008 for 500.

| Class | First 250 | Between | Last 500 | Cold | Reported less last 500 | Audits | Poor: warm, cold | Lost: warm, cold | Segments |
|---|---|---|---|---|---|---|---|---|--:|
| `cross_modal` | 1.000 0.990 0.988 | 0.998 0.986 0.982 | 0.990 0.981 0.978 | 1.000 0.999 0.995 | +0.010 -0.008 +0.002 | 84 57 28 | 0.0% 0.0% | 0 0 | 1 |
| `hashed_words` | 0.992 0.982 0.991 | 0.988 0.981 0.991 | 0.988 0.980 0.989 | 1.000 0.998 0.997 | +0.000 +0.009 +0.000 | 244 201 78 | 0.1% 0.0% | 0 0 | 1 |
| `holes` | 0.996 0.974 0.981 | 0.979 0.976 0.980 | 0.978 0.971 0.978 | 0.996 0.999 0.996 | +0.019 -0.001 +0.001 | 213 144 84 | 0.0% 0.0% | 0 0 | 1 |
| `other_titles` | 0.996 0.981 0.982 | 0.957 0.974 0.981 | 0.966 0.971 0.981 | 1.000 0.999 0.994 | +0.001 -0.001 +0.000 | 202 184 89 | 0.0% 0.0% | 0 0 | 2 |
| `raw_features` | 1.000 1.000 1.000 | 1.000 1.000 1.000 | 1.000 0.999 0.999 | 1.000 1.000 1.000 | +0.000 +0.001 +0.001 | 130 125 161 | 0.0% 0.0% | 0 0 | 1 |
| `recommender` | 1.000 0.994 0.990 | 0.999 0.991 0.979 | 0.998 0.988 0.978 | 1.000 1.000 0.990 | +0.002 +0.011 +0.006 | 53 39 13 | 0.0% 0.0% | 0 0 | 1 |
| `rim_filter` | 1.000 0.999 0.994 | 1.000 0.998 0.994 | 1.000 0.997 0.994 | 1.000 1.000 0.999 | +0.000 +0.002 +0.001 | 248 294 252 | 0.0% 0.0% | 0 0 | 1 |
| `sensor_windows` | 1.000 0.988 0.993 | 0.999 0.988 0.992 | 0.998 0.986 0.992 | 1.000 0.998 0.996 | +0.002 +0.000 +0.000 | 134 178 147 | 0.0% 0.0% | 0 0 | 1 |
| `sign_bits` | 0.964 0.991 0.999 | 0.958 0.990 0.999 | 0.968 0.986 0.999 | 0.996 1.000 1.000 | +0.015 -0.004 -0.010 | 215 220 107 | 0.0% 0.0% | 0 0 | 1 |
| `two_models` | 0.968 0.965 0.979 | 0.979 0.971 0.976 | 0.984 0.970 0.978 | 0.992 0.999 0.996 | +0.007 -0.002 +0.001 | 261 90 70 | 0.1% 0.0% | 0 0 | 1 |

## Further runs

These were chosen after most of the first results were known, to cover what those had not.

Nine of the ten classes had ended in one segment. So an eleventh has 400,000 real rows in four ever smaller loads, with 5% deleted, and queries that add an old row to a recent one. Merges still left only two segments.

| Class | First 250 | Between | Last 500 | Cold | Reported less last 500 | Audits | Poor: warm, cold | Lost: warm, cold | Segments |
|---|---|---|---|---|---|---|---|---|--:|
| `growing` | 1.000 0.952 0.983 | 0.999 0.967 0.978 | 1.000 0.968 0.977 | 1.000 0.998 0.995 | **-0.039** -0.010 +0.002 | 123 77 59 | 0.0% 0.0% | 0 0 | 2 |

Some runs had made few audits, so their effort might still have been falling. Five classes ran again with `--between 15000`. The last 500 queries were still new to the node.

| Class | First 250 | Between | Last 500 | Cold | Reported less last 500 | Audits | Poor: warm, cold | Lost: warm, cold | Segments |
|---|---|---|---|---|---|---|---|---|--:|
| `holes` | 1.000 0.980 0.995 | 0.968 0.975 0.980 | 0.960 0.969 0.979 | 1.000 0.998 0.997 | +0.002 -0.001 +0.001 | 522 413 189 | 0.0% 0.0% | 0 0 | 1 |
| `other_titles` | 1.000 0.974 0.984 | 0.969 0.974 0.982 | 0.984 0.971 0.982 | 1.000 0.999 0.994 | -0.003 -0.001 -0.002 | 658 497 215 | 0.0% 0.0% | 0 0 | 2 |
| `recommender` | 1.000 0.990 0.990 | 0.993 0.975 0.973 | 0.990 0.981 0.967 | 1.000 0.999 0.990 | +0.010 -0.016 +0.003 | 78 73 44 | 0.0% 0.0% | 0 0 | 1 |
| `sensor_windows` | 1.000 0.992 0.996 | 0.997 0.987 0.992 | 0.996 0.989 0.992 | 1.000 0.998 0.997 | +0.004 -0.001 -0.001 | 344 392 273 | 0.0% 0.0% | 0 0 | 1 |
| `two_models` | 0.992 0.990 0.987 | 0.981 0.976 0.983 | 0.974 0.976 0.984 | 0.992 0.998 0.996 | +0.002 +0.000 -0.005 | 469 332 188 | 0.1% 0.0% | 0 0 | 1 |

Three ran again with `--own 50000`, which asks for that many rows by their own vectors.

| Class | First 250 | Between | Last 500 | Cold | Reported less last 500 | Audits | Poor: warm, cold | Lost: warm, cold | Segments |
|---|---|---|---|---|---|---|---|---|--:|
| `raw_features` | 1.000 1.000 1.000 | 1.000 1.000 0.999 | 1.000 1.000 0.999 | 1.000 1.000 1.000 | +0.000 -0.005 +0.001 | 93 59 89 | 0.0% 0.0% | 0 0 | 1 |
| `sensor_windows` | 1.000 0.995 0.996 | 0.999 0.990 0.993 | 1.000 0.990 0.992 | 1.000 0.999 0.996 | +0.000 +0.002 -0.003 | 111 51 26 | 0.0% 0.0% | 0 0 | 2 |
| `two_models` | 0.996 0.997 0.982 | 0.965 0.963 0.978 | 0.982 0.968 0.982 | 0.996 0.998 0.996 | **-0.024** +0.017 -0.012 | 129 61 60 | 0.3% 0.0% | 0 0 | 1 |

## The misses

- On `growing` at top 1, the node reported 0.961 after 123 audits. Brute force found one wrong answer in 2,250, and none in the last 500. One wrong answer in 123 audits of equal weight would give 0.992.
- On the third run of `two_models` at top 1, it reported 0.958 after 129 audits. The last 500 queries had 0.982, and the 1,500 before them 0.965. That is within the sampling error of so few audits.
- `growing` was run again at e9ef91f, with the new weights. At top 1 the node reported 0.977 after 434 audits, and brute force found no wrong answer, so the miss remained. At top 10 and 100 it was within 0.005. [The cause](recall-tuning.md#ties-by-rounding) was that audits counted ties as misses.

## What this does not show

- The program was a release build of about `a749fb7`. That is before `9702f09`, which changes how audits are weighed in the reported recall, and may bear on the first miss. `89250a2` and `eec3f6b`, which change search, came later too. Only `growing` was measured with them.
- No namespace had more than two segments, and none took writes while it was queried.
- There was one client, and one kind of query at a time. The node had two threads on an overloaded machine, so the counts of audits vary between runs.
- The cost of these searches was not measured.
