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

## Writes

One run each of `33ba3ca1`. Only `writes` was shortened to 15 s.

| Scenario | Result |
|---|---|
| `writes` | p50 221 and p99 256, on 1.5 cores of nodes and 0.4 of indexers |
| `spread-writes`, to 200 namespaces | 410 and 885; $15,039 a month |
| To 20 | 260 and 381; $4,983 |
| To one | 219 and 256; $1,253 |
| `bulk-load` | 23,836 rows a second acknowledged, and 21,983 indexed too. A row took 328 µs of CPU until it was indexed, and 475 until it was merged |
