# Timings against earlier builds

Every run that [the manual's figures](../docs/performance.md) come from, the worse ones included.

## Method

Each comparison had a fresh virtual machine to itself: 32 AMD EPYC cores with AVX2 but no AVX-512, and 128 GiB. Its host had other tenants, so figures compare best within one table.
The builds are plain `cargo build --release -p freshet`, and took turns. The newest one's generator drove them all:

    benchmarks/one_line.py LABEL NEWEST/freshet SCENARIO --seconds 15 --binary BUILD/freshet

Times are in milliseconds. *Stolen* is the cores that the host withheld under load. *Recall* is that of the worst class of filter.
No answer in any run was wrong, and none was refused unless the table says so.

## Had the refusals been a regression?

`78d26876` [once refused](tail-latency.md#with-everything-else-of-that-time) 2-8% of the headline's queries on a busy host, and `14344032` none.

| `headline` | p50; p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | Recall | Stolen |
|---|--:|--:|--:|--:|--:|--:|
| `14344032` | 3.1; 27.1 | 133 | 221; 279 | 16.3; 1.5 | 0.998 | 0.47 |
| | 3.2; 24.8 | 48.6 | 227; 1,163 | 17.9; 0.7 | 0.999 | 0.04 |
| | 3.0; 19.5 | 70.7 | 223; 319 | 16.5; 1.6 | 0.999 | 0.03 |
| `78d26876` | 2.5; 9.7 | 14.2 | 223; 266 | 16.6; 1.1 | 0.998 | 0.19 |
| | 2.3; 7.4 | 10.1 | 223; 260 | 15.8; 0.9 | 0.998 | 0.10 |
| | 2.3; 6.7 | 9.3 | 223; 258 | 16.0; 1.0 | 0.998 | 0.05 |
| With `--node-flags "--lease 1s"` | 2.2; 15.1 | 26.4 | 393; 459 | 17.0; 0.6 | 0.999 | 1.10 |
| | 1.8; 6.8 | 9.7 | 393; 451 | 15.5; 1.0 | 0.999 | 0.04 |
| | 1.9; 11.6 | 19.2 | 393; 451 | 16.6; 1.1 | 0.999 | 0.15 |
| With `--node-flags "--audit reads"` | 2.5; 15.9 | 30.0 | 223; 274 | 16.5; 0.8 | 0.998 | 0.53 |
| | 2.3; 7.5 | 10.6 | 223; 260 | 15.9; 0.8 | 0.999 | 0.02 |
| | 2.3; 6.3 | 8.6 | 221; 258 | 15.7; 0.4 | 0.999 | 0.05 |

**No regression shows.** All nine runs of the newer build have a lower p50 and p99 than any of the older. But no host was as busy as that one, so its refusals were not reproduced.

**Sponsors cost 0.4 ms at the median** against a lease, and nothing that shows in p99 or in CPU. **Auditing every read costs nothing that shows.** Runs of one setting differ by 5-10% in CPU, so a few percent could hide in either.
The generator took 2.1 cores, and the emulator 1.0.

## Against the first version

*New* is `205f4846` with the eight commits from `d659db18` to `08d6191d`, as they were just before they were merged.

| `headline` | p50; p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | Recall | Stolen |
|---|--:|--:|--:|--:|--:|--:|
| `db8f05e` | 1.3; 158 | 207 | 71% not sent | 12.6; 2.5 | 0.963 | 0.22 |
| | 1.2; 13.8 | 16.6 | 213; 5,833 | 13.5; 1.8 | 0.970 | 0.08 |
| | 1.2; 8.3 | 10.6 | 197; 4% not sent | 13.1; 1.4 | 0.953 | 0.27 |
| `78d26876` | 4.5; 62 | 102 | 233; 422 | 19.3; 0.8 | 0.998 | 2.28 |
| | 2.2; 6.3 | 8.6 | 221; 258 | 15.2; 1.2 | 0.998 | 0.02 |
| | 2.3; 7.1 | 10.0 | 223; 262 | 15.8; 0.6 | 0.999 | 0.06 |
| New | 2.7; 8.7 | 10.5 | 223; 260 | 14.7; 0.6 | 0.999 | 0.25 |
| | 2.6; 7.2 | 9.0 | 223; 260 | 14.1; 0.6 | 0.999 | 0.01 |
| | 2.5; 6.7 | 8.5 | 223; 260 | 13.8; 0.6 | 0.999 | 0.02 |

[The latest changes](cold-caches.md) save a tenth of the nodes' cores on a quiet host, and add 0.3 ms to the median. With the indexers, the median run took 14.7 cores, against the first version's 15.1: level, within the noise.
The first version's p50 is still half of ours, at a lower recall. Its writes stalled, probably because each build runs its own emulator, and that one [waits for the disk](tail-latency.md#the-causes). So its writes do not compare, and its first run's p99 may not either.

## Latency against load

The same new build on the same machine, with `--query-rate`. Each rate had one run on a fresh cluster, and 20,000 has the median of the three above.

| Queries a second | Refused | p50; p99 | Hot p99 | Write p99 | Cores: nodes; indexers | Stolen |
|--:|--:|--:|--:|--:|--:|--:|
| 5,000 | 0 | 1.6; 5.4 | 6.8 | 256 | 5.5; 0.5 | 0.00 |
| 10,000 | 0 | 2.1; 6.1 | 7.7 | 260 | 8.0; 1.4 | 0.01 |
| 15,000 | 0 | 2.3; 6.1 | 7.6 | 258 | 10.3; 0.5 | 0.01 |
| 20,000 | 0 | 2.6; 7.2 | 9.0 | 260 | 14.1; 0.6 | 0.01 |
| 25,000 | 0.2% | 3.3; 20.2 | 28.9 | 270 | 19.9; 0.4 | 0.27 |
| 30,000 | 0 | 7.7; 49.7 | 71.7 | 352 | 23.1; 1.0 | 0.02 |
| 35,000 | 10.5% | 25.6; missed | missed | 492 | 24.8; 1.4 | 0.39 |

The target of 30,000 with a p99 under 50 ms was reached once, with nothing to spare. We do not know why 818 queries were refused at 25,000.

`matters --scale 0.25 --write-rate 0` ran once, while 2.3 cores were stolen. It had a p50 of 10.4 and a p99 of 76, and a query took 2.8 ms of CPU, and 62 reads of 371 KB in all.

## Writes

One run each of `33ba3ca1`. Only `writes` was shortened to 15 s.

| Scenario | Result |
|---|---|
| `writes` | p50 221 and p99 256, on 1.5 cores of nodes and 0.4 of indexers |
| `spread-writes`, to 200 namespaces | 410 and 885; $15,039 a month |
| To 20 | 260 and 381; $4,983 |
| To one | 219 and 256; $1,253 |
| `bulk-load` | 23,836 rows a second acknowledged, and 21,983 indexed too. A row took 328 µs of CPU until it was indexed, and 475 until it was merged |
