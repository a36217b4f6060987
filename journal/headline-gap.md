# Where the headline's extra CPU goes

## The problem
After the network threads and the new stopping rule, the headline still takes more cores than `db8f05e` did. Nothing here fixes that. This page is the
profile from which to start.

## How it was measured
`freshet bench headline --seed 1 --seconds 15` ran on an idle 32-core virtual machine, with `--binary` for `db8f05e`. Twelve seconds into the load,
`perf record -e cpu-clock -F 1999 -g -p <the four nodes> -- sleep 4` took the profile, and `perf stat` the counts. Samples are grouped by their own symbol.

The order was new, old, new with huge pages, new. **The new build (e9ef91f) had no link-time optimisation and the old one had,** and neither was
profile-guided. So the rows for code that crosses crates overstate the gap. Use the scorecard for its size, and this table for its place.

| Cores, over four nodes | `db8f05e` | New | New, again | `MIMALLOC_ALLOW_THP=1` |
|---|--:|--:|--:|--:|
| Vector kernels | 1.00 | 1.50 | 1.46 | 1.36 |
| The rest of vector search: the walk, shortlist and re-ranking | 0.57 | 0.90 | 0.92 | 0.84 |
| Filters, keys and rows | 1.03 | 1.13 | 1.09 | 0.99 |
| The reader and the cache | 0.30 | 0.40 | 0.42 | 0.37 |
| Our other crates, mostly the server | 0.56 | 0.86 | 0.87 | 0.85 |
| The allocator | 0.60 | 0.80 | 0.79 | 0.71 |
| Libraries | 1.30 | 1.59 | 1.57 | 1.56 |
| Linux | 2.01 | 2.01 | 2.03 | 1.99 |
| All samples | 7.37 | 9.19 | 9.14 | 8.66 |
| Cores that the benchmark reports | 12.0 | 14.5 | 14.4 | 13.8 |
| Query p50; p99; p99.9, in ms | 0.78; 4.4; 10.1 | 0.99; 6.7; 15.6 | 0.96; 5.0; 13.2 | 1.06; 7.2; 14.8 |
| Context switches; page faults, in 4 s | 145,000; 3,900 | 120,000; 72,000 | 118,000; 133,000 | 121,000; 70,000 |
| Lowest recall in the hot namespace; in the others (200 samples a class) | 0.959; 0.975 | 0.947; 0.981 | 0.952; 0.984 | 0.960; 0.985 |

## What it shows
- **Vector search is nearly half of the gap,** and includes the audits, at about 0.28 cores. The small namespaces get 0.98 for a target of 0.95, because of
  [the floor on effort](recall-audits.md#what-it-holds). The hot one is at its target.
- **The network threads saved a sixth of the context switches, and no time in Linux.** We had expected the saving there.
- **Huge pages were worth about 5% of the CPU** in their one run, and did nothing for p99. The page faults stayed, so small pages are not their only cause.
  They take 1.6% of the samples.
- The rest is spread thinly. Outside the kernels, no function has over 4%.

The first things to try are a floor that audits may lower, and [huge pages for cached blocks alone](memory.md#huge-pages).
