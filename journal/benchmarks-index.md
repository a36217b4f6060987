# The index: recall, backpressure, memory and space

This page is history: "now" means the commit named, or `998813d` at the latest. The present figures are in [docs/performance.md](../docs/performance.md).

Real processes, with the bucket at 100-200 ms unless a command says otherwise. No answer was wrong in any run. All ran on 14 to 18 cores shared with other
work, at a load average of 20 to 100, so latencies are pessimistic.

| Target | Reached | |
|---|---|---|
| Recall of 0.92 under every class of filter, at top 1, 10 and 100, warm and cold | 0.93 or more on all 20 classes of data | met |
| Under 1% of top-10 queries get less than 0.5 | 0.1% at most | met |
| A new row is found by its own vector: always while unindexed, then 999 times in 1,000 | all of 5,280, before and after | met |
| The same for a distinct row beside groups of 2,000 near copies | up to 4 of 980 were not found | **missed** |
| Pages of tied rows neither repeat nor skip | none of 2,000 | met |
| Indexers stopped: backlog within its limit, 429s, drains unaided | 119 of 256 MiB, where the limit on rows is met | met |
| Indexers stopped: query p99 under 150 ms | 22 ms | met |
| Four times the memory cache: memory within 25% of the limits | 483-490 MiB against 384: 26-28% | **missed** |
| At most twice the live data after an hour of overwrites | 1.09 times | met |
| The same while the overwrites go on | 2.5 times on average | **missed** |

## Recall on hard data

```sh
freshet bench recall --latency 1-2 --vectors passages.npy --queries questions.npy
```

Each class of data is one namespace of 100,000 rows, at 128 dimensions unless its name or its file says otherwise. `--only` picks
classes by name, and `--warm-only` leaves out the cold queries, which take most of the time. Recall does not depend on the
bucket's latency. `--copies` and `--copy-spread` add copies to the data of any other benchmark.

| Class | Data |
|---|---|
| `topics-*`, `file-*` | Generated topics, or your file: `plain`, or in groups of 5, 12 or 2,000 `exact` or `near` copies. A near copy is moved by 5% of its length. Half of the groups have consecutive ids, and half are scattered. |
| `questions`, `questions-near-12` | Short questions against passages that blend three sentences |
| `large-mean-*` | All vectors share a part ten times as long as the rest |
| `unequal-clusters` | Sizes follow Zipf's law, and radii differ thirtyfold |
| `dimensions-*` | 2 dimensions, in clusters whose radii differ a thousandfold; 8; and 1,536; the last has 25,000 rows |
| `new-rows` | Rows looked up by their own vector before and after indexing, some of them written 20 at a time amid 8,000 on another subject |

A class is measured under 17 classes of filter at top 1, 10 and 100, against brute force. Each of those cells gets queries until its
mean is 2.5 standard errors from 0.92: 64 to 512 warm, and 8 to 128 cold. Cold queries go to a wiped node with a cache of 1 MiB, so
that every one of them has to fetch what a first query would, and more. The report lists each cell under 0.92, and report.json has
every query's recall.

The table has the mean recall under the worst class of filter, rounded down, in the worse of the two layouts, at `ed1cb9e`. The file holds
passages of the United States Code at 384 dimensions, and its queries are short questions. Most figures have a standard error of
about 0.01, or 0.02 at top 1. "Poor" is the share of top-10 queries that got less than 0.5, over all filters, where the target is under 1%.
"Not found" counts the distinct rows that a search for their own vector did not return, warm, where the target is 1 in 1,000. Some classes have no distinct rows.

| Class | Warm, top 1 / 10 / 100 | Cold, top 1 / 10 / 100 | Poor | Not found |
|---|---|---|---|---|
| `dimensions-1536` | 0.98 / 0.98 / 0.99 | 0.98 / 0.98 / 0.99 | 0.0% | 0 of 1,924 |
| `dimensions-2` | 1.00 / 1.00 / 1.00 | 1.00 / 1.00 / 1.00 | 0.0% | 0 of 1,961 |
| `dimensions-8` | 1.00 / 0.99 / 0.99 | 1.00 / 1.00 / 0.99 | 0.0% | 0 of 1,961 |
| `file-exact-12` | 0.96 / 0.95 / 0.96 | 0.93 / 0.96 / 0.95 | 0.0% |  |
| `file-exact-2000` | 0.95 / 0.95 / 0.98 | 0.93 / 0.96 / 0.98 | 0.1% | 0 of 980 |
| `file-near-12` | 0.95 / 0.97 / 0.97 | 0.94 / 0.98 / 0.96 | 0.0% |  |
| `file-near-2000` | 0.97 / 0.96 / 0.98 | 0.96 / 0.96 / 0.97 | 0.0% | **4 of 980** |
| `file-near-5` | 0.95 / 0.96 / 0.97 | 0.93 / 0.96 / 0.96 | 0.0% |  |
| `file-plain` | 0.95 / 0.95 / 0.98 | 0.94 / 0.95 / 0.98 | 0.0% | 0 of 1,961 |
| `large-mean-cosine` | 0.98 / 0.97 / 0.98 | 0.96 / 0.96 / 0.98 | 0.0% | 0 of 1,961 |
| `large-mean-euclidean` | 0.97 / 0.96 / 0.98 | 0.97 / 0.96 / 0.97 | 0.0% | 1 of 1,961 |
| `questions` | 0.96 / 0.95 / 0.98 | 0.96 / 0.95 / 0.98 | 0.0% | 0 of 1,961 |
| `questions-near-12` | 0.96 / 0.97 / 0.97 | 0.96 / 0.97 / 0.97 | 0.1% |  |
| `topics-exact-12` | 0.97 / 0.96 / 0.96 | 0.96 / 0.96 / 0.96 | 0.0% |  |
| `topics-exact-2000` | 0.97 / 0.97 / 0.98 | 0.96 / 0.96 / 0.98 | 0.0% | 0 of 980 |
| `topics-near-12` | 0.97 / 0.97 / 0.96 | 0.97 / 0.97 / 0.96 | 0.1% |  |
| `topics-near-2000` | 0.97 / 0.96 / 0.98 | 0.97 / 0.95 / 0.98 | 0.0% | **4 of 980** |
| `topics-near-5` | 0.96 / 0.96 / 0.97 | 0.96 / 0.96 / 0.97 | 0.0% |  |
| `topics-plain` | 0.97 / 0.96 / 0.98 | 0.97 / 0.95 / 0.97 | 0.0% | 0 of 1,961 |
| `unequal-clusters` | 0.98 / 0.97 / 0.99 | 0.98 / 0.99 / 0.98 | 0.1% | 0 of 1,961 |

"Many segments" were four, but only two at 2 and 8 dimensions. "One segment" was two for `dimensions-2`, `file-near-2000` and `unequal-clusters`.
Each class was run once, with a random seed, in a build of the development profile. The lowest figures, 0.930 to 0.938 at top 1 on cold queries of the
file, are within one standard error of the target.

**Beside groups of 2,000 near copies, more rows are missed than the target allows:** 3 and 4 of 980 in the two layouts of `file-near-2000`
(`--seed 615690556`), and 0 and 4 in `topics-near-2000` (`--seed 2662978791`). The count varies between runs of one seed, and an earlier build missed 9 of the
file's rows. The row's cluster is usually the nearest of all, but its [group of centroids](large-namespaces.md#groups) is not opened.
This is not fixed. Among generated near copies, two segments with groups missed 12 rows of 10,000, and none once every group was opened. Segments
without groups missed none of 10,000, and those with groups but no copies none of 15,000.

One seed can hide a defect. `unequal-clusters` missed at four of six seeds until `4d5f1f2`, with 0.78 at top 1. `dimensions-2` missed more than 1 row in 1,000 at four of 21
seeds, and 73 of 1,961 at worst, until `1d58765`. At `ed1cb9e` it misses none at those four, nor at the two that a first fix had left.
[The journal](fitted-stopping-rule.md) has both causes.

The same benchmark, given the program of `db8f05e` with `--binary`, shows what the search used to get wrong:

| | `db8f05e` | `addea95` |
|---|---|---|
| `file-near-12`, top 1 / 10, warm | 0.75 / 0.80 | 0.98 / 0.98 |
| The same, cold | 0.66 / 0.73 | 0.98 / 0.98 |
| `topics-exact-2000`, top 100, warm | 0.78 | 0.99 |
| `dimensions-2`, top 10, warm | 0.78 | 1.00 |
| Everyday rows amid an import that were not found once indexed, of 1,440 | 211 | 0 |
| Tied rows that paging skipped, of 2,000 | 158 | 0 |

## Recall after changes

```sh
freshet bench churn --nodes 1 --indexers 1 --vectors rows.npy --queries queries.npy --attributes rows.csv \
    --node-flags "--grace 3000 --cache-disk 0 --cache-memory 8GiB"
```

Mean recall in the worst of 17 filter classes, about 120 queries each, at `a740d39`, which had an earlier rule for how far to search.
"Changed" is after a quarter of the rows
were overwritten and another quarter deleted.

| Data, 128-d | Metric | @10 | @100 | Changed, @10 | Changed, @100 |
|---|---|---|---|---|---|
| Legal text, 200,000 | cosine | 0.963 | 0.963 | 0.959 | 0.966 |
| | Euclidean | 0.969 | 0.969 | 0.968 | 0.966 |
| Generated, 2 million | cosine | 0.961 | 0.959 | 0.959 | 0.966 |
| | Euclidean | 0.945 | 0.954 | 0.951 | 0.963 |
| Gaussian noise, 200,000 | cosine | 0.983 | 0.989 | 0.985 | 0.992 |
| | Euclidean | 0.978 | 0.992 | 0.988 | 0.992 |

With the present rule, the cosine rows for legal text and for noise were run again: their lowest figures were 0.966 and 0.989.

An earlier run of the whole table, at other seeds, had 0.953 as its lowest. In one attempt, where the indexer got about a seventh of
a core, the backlog stopped moving for 300 s and the run failed. The suspected cause is a job that outlasts its time limit on every try.
That limit now doubles after each timeout; the stall has not been reproduced, with or without the change.

The tail's equality with brute force, and random histories against a plain map, are tests: `cargo test -p freshet-search --test search`.
[traps.md](../testing/traps.md) names the test for each known trap.

## Backpressure

```sh
freshet bench stalled-indexers
```

4,000 batches and 2,000 queries a second for 90 s with the indexers paused, then 23 s with them resumed. Once the backlog is full
every write gets a 429, and probes aimed at refused rows never find one. Each query then scans a full tail.

| Run | Largest backlog | Query p50 / p99 ms | Queries refused | Node cores | Up to date when the load ended |
|---|---|---|---|---|---|
| 1 node, before queries shared passes over the tail | 255 MiB | 3.2 / 446 | 0.5% | 5.9 | yes |
| 4 nodes, `a740d39` | 255 MiB | 22 / miss | 1.8% | 6.4 | yes |
| 4 nodes, again | 255 MiB | 24 / miss | 2.2% | 6.3 | yes |
| 4 nodes, `42a624c`, `--seconds 60` | 119 MiB | **7.4 / 21.5** | none | 3.9 | yes |

The first three competed for 14 cores. The last had cores to spare, and the tail's rows were by then bounded at about 210,000. In the 15 s
after the indexers resumed, while a build was starting on the same machine, its p99 was 195 ms.

## Memory

```sh
freshet bench headline --nodes 1 --indexers 1 --namespaces 4 --rows 2200000 --largest 1000000 \
    --query-rate 100 --write-rate 400 --seconds 30 --node-flags "--cache-memory 256MiB --cache-disk 3GiB \
    --backlog-limit 32MiB --node-backlog-limit 32MiB --body-memory 32MiB --threads 4 --grace 3000"
```

These figures are of the first cache, which has been [replaced](../docs/operating/caches.md). With the present one, `freshet bench beyond-memory --scale 0.5` peaked at
1.0-1.3 GiB for a cache of 208-416 MiB, with the allocator's defaults.

One node with 1.1 GB of vectors (1.6 GB of segments) and a 256 MiB memory cache. Its limits add up to 384 MiB: that cache, 64 for
running queries, 32 of backlog and 32 of request bodies. The peak covers its whole life, loading included.

| | Peak MiB | Query p50 / p99 ms | Write p50 / p99 ms | Node cores |
|---|---|---|---|---|
| With the allocator's defaults, and fewer buffers inside the limit | 714 | 12 / 89 | 182 / 274 | 2.2 |
| Now | 490 | 11 / 30 | 182 / 242 | 2.7 |
| Now, with `--cache-disk 6GiB` | 489 | 13 / 160 | 186 / 467 | 2.7 |
| At `42a624c`, on a busy disk | 483 | 10 / 332 | 178 / 242 | 2.3 |

A further run with slightly less memory for blocks, on busier cores, peaked at 495 MiB, read much from the bucket and had a p99 of 6 s.
About 20 MiB of each is the program itself. Caches of 2 GiB and more keep the allocator's defaults, and were not measured with
four times their size in data. See [the journal](memory.md).

## Space

```sh
freshet bench space
freshet bench space --write-rate 80 --seconds 240 --node-flags "--grace 30000"    # in real time
```

50,000 rows of 768 dimensions take 200 overwrites a second for an hour, so each is rewritten 14 times. The figures are all that the
bucket holds, over the f32 vectors of the live rows.

| | Mean during | Most | 20 s after the last write is indexed |
|---|---|---|---|
| The hour in three minutes, with a twentieth of the grace period | 2.59 | 3.85 | **1.09** |
| Four minutes of it in real time | 2.49 | 3.77 | 2.70, before the 30 s grace period is over |

Nothing accumulates, but a namespace that turns over this fast is rewritten about as often as the grace period passes, and each
rewrite leaves the old copy in the bucket for that long.
