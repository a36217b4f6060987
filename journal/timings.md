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

## Against `e61725e3`

`8e3cf7b9` is the newest build here. The rows marked * are from an earlier pair of runs, on another machine.

| `headline` | Refused | p50; p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | Recall | Stolen |
|---|--:|--:|--:|--:|--:|--:|--:|
| `e61725e3` | 26% | 344; missed | missed | 770; 1,196 | 21.2; 5.0 | 0.999 | 1.37 |
| | 20% | 319; missed | missed | 1,720; 2,556 | 23.2; 3.3 | 1.000 | 0.43 |
| | 21% | 287; missed | missed | 778; 1,622 | 22.3; 5.1 | 1.000 | 0.33 |
| * | 24% | 303; missed | missed | 688; 1,212 | 21.5; 5.6 | 1.000 | 0.40 |
| `33ba3ca1` * | 0 | 2.5; 11.3 | 19.5 | 225; 266 | 16.7; 1.0 | 0.999 | 0.19 |
| `8e3cf7b9` | 0 | 2.7; 8.6 | 10.5 | 223; 266 | 14.7; 0.7 | 0.999 | 0.04 |
| | 0 | 2.7; 6.9 | 8.7 | 223; 258 | 14.6; 0.8 | 0.999 | 0.04 |
| | 0 | 2.9; 10.1 | 12.9 | 223; 266 | 15.9; 0.7 | 0.998 | 0.09 |

**Its median run took 5% more cores than the new build above,** and 2% more than the first version did there. Either the machine differs, or what was merged in between costs that, such as keys taking turns on the network threads. Those builds never ran side by side with this one.

| `matters --scale 0.25` | Refused | p50; p99 | Write p50; p99 | A query's CPU; reads; KB | Recall | Stolen |
|---|--:|--:|--:|--:|--:|--:|
| `e61725e3` | 31% | 1,294; missed | 422; 573 | 10.6; 220; 1,540 | 1.000 | 0.00 |
| | 24% | 1,147; missed | 410; 573 | 10.1; 209; 1,371 | 1.000 | 0.00 |
| * | 26% | 1,294; missed | 414; 557 | 11.0 | 1.000 | 0.22 |
| `33ba3ca1` * | 0 | 3.8; 21.0 | 215; 248 | 2.83 | 0.998 | 0.00 |
| `8e3cf7b9` | 0 | 2.8; 13.3 | 215; 248 | 2.10; 60; 292 | 0.998 | 0.00 |
| | 0 | 3.1; 13.8 | 215; 250 | 2.28; 55; 268 | 0.995 | 0.00 |
| | 0 | 2.6; 12.2 | 215; 250 | 1.99; 59; 363 | 0.998 | 0.00 |
| With `--nodes 1 --query-rate 1000` | 0 | 2.5; 11.5 | 213; 248 | 1.40; 42; 224 | 0.998 | 0.00 |

CPU is the nodes' own, with their ingestion. The last row spreads that over twice the queries, and has all the memory in one cache. The target of 1.5 ms is for 70% of capacity, which was not sought.
While the caches were warming, the last build's p99 was 463-582.

Each `visit --rounds 1 --seed 1` gives one figure of a cell. A round trip to the bucket is 100-200 ms.

| `visit` | `e61725e3` | `e61725e3` * | `33ba3ca1` * | `8e3cf7b9` |
|---|--:|--:|--:|--:|
| First query, on a node that remembers nothing | 1,352; 1,375; 1,352 | 1,394 | 634 | 615; 640; 624 |
| On one that remembers the head | 1,164; 1,349; 1,377 | 1,098 | 450 | 574; 563; 597 |
| The median of the next ten | 551; 558; 558 | 544 | 203 | 200; 199; 202 |
| Upload to an open namespace | 611; 707; 704 | 711 | 196 | 174; 203; 212 |
| To an idle one | 1,137; 1,136; 1,106 | 1,080 | 595 | 571; 580; 549 |
| To a new one | 1,271; 1,254; 1,422 | 1,279 | 548 | 592; 574; 595 |
| A query just after that | 132; 144; 159 | 126 | 1.2 | 1.0; 2.0; 1.1 |
| Deleting an idle namespace | 1,410; 1,495; 1,236 | 1,387 | 906 | 879; 830; 857 |
| Requests for the visit | 1,974; 2,377; 1,874 | 2,294 | 967 | 495; 519; 524 |
| Bytes read, in namespaces | 1.17; 1.16; 1.16 | 1.16 | 2.01 | 1.01; 1.01; 1.00 |
| GETs for a query on uncached rows | 370; 122; 59 | 136 | 69 | 39; 30; 39 |

**A remembered head now saves little.** That query misses its target of two round trips, and took over 100 ms longer than in the one run of `33ba3ca1`. The cause is not known. The GETs miss their target of 20.

## Writes

One run each of `33ba3ca1`. Only `writes` was shortened to 15 s.

| Scenario | Result |
|---|---|
| `writes` | p50 221 and p99 256, on 1.5 cores of nodes and 0.4 of indexers |
| `spread-writes`, to 200 namespaces | 410 and 885; $15,039 a month |
| To 20 | 260 and 381; $4,983 |
| To one | 219 and 256; $1,253 |
| `bulk-load` | 23,836 rows a second acknowledged, and 21,983 indexed too. A row took 328 µs of CPU until it was indexed, and 475 until it was merged |

## Against `78f40ed8`

`321fa8af` and `78f40ed8` were plain release builds, and ran alternately, three times each, on 32 cores with AVX2 that ran nothing else.
The newer build's generator drove both, and the bucket was in memory:

    export TMPDIR=/dev/shm
    NEWER/freshet bench headline --seconds 20 --binary BUILD/freshet
    NEWER/freshet bench matters --scale 0.25 --seconds 15 --cache-dir FOLDER --binary BUILD/freshet
    NEWER/freshet bench headline --seconds 15 --neighbour --binary BUILD/freshet    # in the first round only

*Waited* is the seconds that the CPUs waited for the host, summed over all of a build's commands in that round, which took 180-260 s. So it does not say which command suffered.

| `headline` | p50; p99; p99.9 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | A query's CPU | GETs; PUTs a second | Recall | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `78f40ed8` | 2.98; 21.5; 43.5 | 31.5 | 455; 623 | 15.5; 1.12 | 0.767 | 441; 407 | 0.999 | 13.3 |
| | 2.82; 7.42; 10.4 | 9.22 | 451; 582 | 14.9; 0.57 | 0.736 | 402; 390 | 0.998 | 3.5 |
| | 2.75; 7.55; 12.0 | 9.34 | 442; 582 | 14.6; 0.70 | 0.723 | 418; 408 | 0.999 | 2.9 |
| `321fa8af` | 2.43; 6.53; 9.47 | 7.87 | 438; 573 | 12.9; 0.70 | 0.638 | 417; 381 | 0.999 | 132.3 |
| | 2.37; 6.46; 9.09 | 7.87 | 446; 590 | 12.4; 0.56 | 0.614 | 399; 396 | 0.998 | 1.5 |
| | 2.62; 8.06; 14.5 | 9.98 | 442; 573 | 13.4; 0.77 | 0.666 | 414; 398 | 0.997 | 16.7 |

| `matters --scale 0.25` | p50; p99; p99.9 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | A query's CPU; reads | Recall | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|
| `78f40ed8` | 3.10; 15.7; 26.1 | 10.8 | 430; 573 | 1.16; 0.10 | 2.24; 60.5 | 0.998 | 13.3 |
| | 2.56; 11.1; 19.2 | 8.45 | 418; 557 | 0.95; 0.09 | 1.88; 53.5 | 0.998 | 3.5 |
| | 2.66; 11.8; 20.0 | 7.55 | 426; 565 | 0.96; 0.10 | 1.91; 55.8 | 0.998 | 2.9 |
| `321fa8af` | 2.56; 11.5; 18.7 | 7.42 | 430; 557 | 0.99; 0.10 | 1.93; 53.2 | 1.000 | 132.3 |
| | 2.94; 13.3; 22.5 | 11.1 | 438; 582 | 0.99; 0.11 | 2.00; 64.2 | 0.998 | 1.5 |
| | 3.52; 21.8; 36.9 | 21.0 | 434; 590 | 1.27; 0.12 | 2.50; 70.0 | 0.998 | 16.7 |

| `headline --neighbour` | Unanswered | p50; p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | A query's CPU | Recall | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `78f40ed8` | 0 | 3.30; 24.8 | 34.3 | 451; 590 | 15.5; 0.58 | 0.769 | 0.998 | 13.3 |
| `321fa8af` | 5,705, or 1.9% | 17.4; missed | 184 | 516; 737 | 16.3; 0.95 | 0.821 | 0.999 | 132.3 |

In that one run the newer build did far worse, but its round waited ten times as long for the host. So the scenario was run again by itself, alternately, and **showed no regression**.
Every query was answered. The builds have not been compared on a host as busy as the first.

| `headline --neighbour`, again | p50 | p99 | Nodes' cores | A query's CPU | Waited |
|---|--:|--:|--:|--:|--:|
| `78f40ed8` | 3.10, 2.94, 2.82 | 32.0, 21.8, 18.9 | 14.9, 14.5, 13.6 | 0.736, 0.718, 0.673 | 1.4, 1.6, 1.2 |
| `321fa8af` | 2.69, 2.66, 2.82 | 20.7, 24.3, 20.2 | 13.0, 12.5, 12.9 | 0.640, 0.619, 0.636 | 5.3, 2.2, 5.9 |

The next table has medians. A difference counts only if it is larger than the older build's range, from its lowest run to its highest.

| | `78f40ed8` | Its range | `321fa8af` | Difference | Target |
|---|--:|--:|--:|---|---|
| `headline`: cores, with indexers | 15.5 | 1.3 | 13.6 | **12% fewer** | 10: **missed** |
| A query's CPU | 0.736 | 0.044 | 0.638 | **13% less** | |
| Query p50 | 2.82 | 0.23 | 2.43 | **14% less** | |
| Query p99 | 7.55 | 14.1 | 6.53 | None shown | 6: **missed** |
| Write p50 | 451 | 13 | 442 | None shown | 230: **missed** |
| Write p99 | 582 | 41 | 573 | None shown | 300: **missed** |
| `matters`: a query's CPU | 1.91 | 0.36 | 2.00 | None shown | 1.0: **missed** |
| Query p99 | 11.8 | 4.6 | 13.3 | None shown | 12: **missed** |
| With the neighbour: query p99, in the repeat | 21.8 | 13.1 | 20.7 | None shown | 30: met, but not on the busy host |

## `fc2d70be` against `78f40ed8`

`fc2d70be` and `78f40ed8` were plain release builds, and ran alternately, the older first, three times each, on 32 cores with AVX2 that ran nothing else.
The newer build's generator drove both, and the bucket was in memory. That generator sets `AWS_CHECKSUM_ALGORITHM=crc64nvme` for the nodes of both builds, as its emulator stands for Amazon S3.

    export TMPDIR=/dev/shm FIGURES='CPU ms a query|PUT/s|GET/s|device reads a query'
    benchmarks/one_line.py headline NEWER/freshet headline --seconds 20 --binary BUILD/freshet
    benchmarks/one_line.py matters NEWER/freshet matters --scale 0.25 --seconds 15 --cache-dir FOLDER --binary BUILD/freshet
    benchmarks/one_line.py headline-768 NEWER/freshet headline-768 --seconds 15 --binary BUILD/freshet

*Waited* is the seconds that the CPUs waited for the host, summed over a build's three commands in that round, which took 225-304 s. *Stolen* is for the one command.
The host was busier in the older build's first and third `headline` runs than in any of the newer build's, which flatters the newer build's query figures there.

| `headline` | p50; p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | A query's CPU | GETs; PUTs a second | Recall | Stolen | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `78f40ed8` | 2.94; 15.7 | 23.6 | 451; 606 | 15.2; 0.69 | 0.751 | 428; 404 | 0.998 | 0.67 | 37.2 |
| | 2.75; 7.23 | 8.96 | 446; 598 | 14.2; 0.66 | 0.703 | 403; 392 | 0.999 | 0.14 | 6.7 |
| | 3.94; 20.2 | 28.7 | 451; 606 | 18.9; 1.26 | 0.931 | 427; 395 | 0.999 | 0.60 | 17.8 |
| `fc2d70be` | 2.56; 8.13 | 10.8 | 221; 260 | 13.8; 1.04 | 0.686 | 601; 371 | 0.999 | 0.27 | 17.6 |
| | 2.21; 5.89 | 7.30 | 221; 260 | 12.0; 0.55 | 0.595 | 610; 378 | 0.998 | 0.02 | 3.8 |
| | 2.18; 5.76 | 7.10 | 219; 258 | 11.9; 0.59 | 0.587 | 595; 371 | 0.999 | 0.01 | 7.9 |

| `headline-768` | p50; p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | A query's CPU | GETs; PUTs a second | Recall | Stolen | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `78f40ed8` | 1.68; 5.18 | 6.02 | 438; 573 | 4.20; 0.56 | 0.817 | 341; 172 | 0.999 | 0.00 | 37.2 |
| | 1.82; 5.70 | 6.53 | 438; 590 | 4.50; 0.48 | 0.877 | 354; 174 | 0.998 | 0.01 | 6.7 |
| | 1.63; 4.80 | 5.70 | 434; 565 | 4.26; 0.54 | 0.829 | 339; 179 | 0.998 | 0.00 | 17.8 |
| `fc2d70be` | 1.42; 5.18 | 6.46 | 215; 254 | 4.27; 0.37 | 0.838 | 414; 160 | 0.999 | 0.00 | 17.6 |
| | 1.52; 4.10 | 5.06 | 215; 252 | 4.28; 0.34 | 0.834 | 413; 165 | 0.999 | 0.01 | 3.8 |
| | 1.52; 4.29 | 5.18 | 215; 252 | 4.17; 0.34 | 0.817 | 409; 161 | 0.999 | 0.01 | 7.9 |

| `matters --scale 0.25` | p50; p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | A query's CPU; reads | GETs; PUTs a second | Recall | Stolen | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `78f40ed8` | 3.01; 15.6 | 12.5 | 430; 565 | 1.08; 0.10 | 2.14; 61.5 | 89.0; 70.3 | 0.998 | 0.00 | 37.2 |
| | 3.39; 14.7 | 10.8 | 434; 1,343 | 1.21; 0.10 | 2.37; 65.6 | 91.5; 67.8 | 0.998 | 0.00 | 6.7 |
| | 2.69; 13.1 | 8.13 | 426; 549 | 1.01; 0.10 | 1.98; 60.3 | 87.8; 69.9 | 0.995 | 0.00 | 17.8 |
| `fc2d70be` | 3.07; 15.1 | 17.9 | 209; 248 | 1.07; 0.08 | 2.10; 69.5 | 116; 63.8 | 0.998 | 0.00 | 17.6 |
| | 2.24; 6.72 | 6.02 | 211; 248 | 0.80; 0.09 | 1.57; 37.9 | 114; 64.2 | 1.000 | 0.00 | 3.8 |
| | 2.27; 9.22 | 6.78 | 211; 246 | 0.78; 0.08 | 1.56; 48.1 | 113; 63.5 | 0.998 | 0.00 | 7.9 |

Before that steady load, `matters` restarts the nodes and warms their caches with queries. The only refusals of any run came then:

| `matters`, warming | p50 | p99 | Refused |
|---|--:|--:|--:|
| `78f40ed8` | 819, 10.8, 20.5 | 3,015, 3,146, missed | 0, 0, 55 of 3,791 |
| `fc2d70be` | 8.58, 5.12, 918 | 2,392, 2,490, 2,785 | 0, 0, 0 |

The next table has medians. A difference counts only if it is larger than the older build's range, from its lowest run to its highest.

| | `78f40ed8` | Its range | `fc2d70be` | Difference | Target |
|---|--:|--:|--:|---|---|
| `headline`: cores, with indexers | 15.9 | 5.3 | 12.6 | None shown | 10: **missed** |
| A query's CPU | 0.751 | 0.228 | 0.595 | None shown | |
| Query p50 | 2.94 | 1.19 | 2.21 | None shown | |
| Query p99 | 15.7 | 13.0 | 5.89 | None shown | 6: met narrowly, in two runs of three |
| Write p50 | 451 | 5 | 221 | **51% less** | 230: met |
| Write p99 | 606 | 8 | 260 | **57% less** | 300: met |
| GETs a second | 427 | 25 | 601 | **41% more** | |
| PUTs a second | 395 | 12 | 371 | **6% fewer** | |
| `headline-768`: a query's CPU | 0.829 | 0.060 | 0.834 | None shown | |
| Query p99 | 5.18 | 0.90 | 4.29 | None shown | |
| Write p50 | 438 | 4 | 215 | **51% less** | 230: met |
| Write p99 | 573 | 25 | 252 | **56% less** | 300: met |
| GETs a second | 341 | 15 | 413 | **21% more** | |
| PUTs a second | 174 | 7 | 161 | **7% fewer** | |
| `matters`: a query's CPU | 2.14 | 0.39 | 1.57 | **27% less** | 1.0: **missed** |
| Query p99 | 14.7 | 2.5 | 9.22 | **37% less** | 12: met in two runs of three |
| GETs a second | 89.0 | 3.7 | 114 | **28% more** | |
| PUTs a second | 69.9 | 2.5 | 63.8 | **9% fewer** | |

The cause of the added GETs was not looked for.

## `b5b110d2` against `78f40ed8`

The method and the commands were those of the last section, on another such machine, and `b5b110d2`'s generator drove both builds. A build's three commands took 219-308 s a round.
The host was busier in the older build's first two `headline` runs than in any of the newer build's, which flatters the newer build's query figures there. The CPUs waited longest in the newer build's third round.

| `headline` | p50; p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | A query's CPU | GETs; PUTs a second | Recall | Stolen | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `78f40ed8` | 3.39; 23.0 | 37.9 | 451; 598 | 15.9; 1.13 | 0.788 | 434; 406 | 0.999 | 0.85 | 41.0 |
| | 2.82; 14.8 | 22.0 | 446; 582 | 14.0; 0.82 | 0.697 | 421; 404 | 0.999 | 0.62 | 29.2 |
| | 2.62; 7.55 | 9.34 | 446; 582 | 13.5; 0.71 | 0.670 | 418; 398 | 0.998 | 0.21 | 44.0 |
| `b5b110d2` | 2.34; 5.89 | 7.30 | 221; 260 | 12.6; 0.62 | 0.623 | 591; 370 | 0.998 | 0.37 | 12.3 |
| | 2.30; 5.82 | 7.42 | 219; 258 | 12.5; 0.60 | 0.616 | 579; 362 | 0.996 | 0.25 | 13.2 |
| | 2.50; 8.96 | 11.3 | 221; 262 | 12.8; 0.95 | 0.632 | 606; 379 | 0.997 | 0.43 | 116 |

| `headline-768` | p50; p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | A query's CPU | GETs; PUTs a second | Recall | Stolen | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `78f40ed8` | 1.73; 5.31 | 6.14 | 446; 598 | 4.29; 0.49 | 0.834 | 337; 169 | 0.999 | 0.01 | 41.0 |
| | 1.74; 5.50 | 6.27 | 438; 573 | 4.34; 0.61 | 0.848 | 357; 169 | 0.998 | 0.01 | 29.2 |
| | 1.79; 5.31 | 6.21 | 434; 557 | 4.38; 0.46 | 0.855 | 324; 172 | 0.999 | 0.06 | 44.0 |
| `b5b110d2` | 1.62; 4.74 | 5.70 | 215; 254 | 4.47; 0.27 | 0.874 | 405; 156 | 0.999 | 0.02 | 12.3 |
| | 1.62; 4.35 | 5.25 | 215; 254 | 4.31; 0.42 | 0.839 | 400; 153 | 0.999 | 0.01 | 13.2 |
| | 1.57; 4.42 | 5.25 | 215; 254 | 4.30; 0.30 | 0.841 | 403; 152 | 0.999 | 0.03 | 116 |

| `matters --scale 0.25` | p50; p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | A query's CPU; reads | GETs; PUTs a second | Recall | Stolen | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `78f40ed8` | 2.88; 13.7 | 8.13 | 430; 573 | 1.10; 0.09 | 2.14; 64.0 | 86.8; 69.7 | 0.998 | 0.00 | 41.0 |
| | 3.55; 17.7 | 11.0 | 422; 549 | 1.23; 0.12 | 2.41; 69.4 | 91.3; 71.2 | 0.998 | 0.00 | 29.2 |
| | 2.78; 12.8 | 8.45 | 430; 573 | 1.06; 0.09 | 2.10; 60.4 | 88.9; 69.7 | 0.998 | 0.00 | 44.0 |
| `b5b110d2` | 1.92; 6.40 | 5.25 | 211; 248 | 0.76; 0.07 | 1.48; 34.4 | 108; 62.1 | 0.998 | 0.00 | 12.3 |
| | 2.43; 6.66 | 6.21 | 211; 248 | 0.89; 0.07 | 1.75; 36.2 | 107; 60.5 | 0.995 | 0.00 | 13.2 |
| | 2.27; 7.10 | 5.76 | 211; 248 | 0.83; 0.07 | 1.63; 36.7 | 109; 61.9 | 0.998 | 0.00 | 116 |

The only refusals of any run came while `matters` warmed its caches. The newer build's p50 was then the higher in every round, though by less than the older build's range in the median:

| `matters`, warming | p50 | p99 | Refused |
|---|--:|--:|--:|
| `78f40ed8` | 12.4, 647, 451 | missed, 2,720, 3,146 | 65 of 3,523, 0, 0 |
| `b5b110d2` | 893, 713, 672 | 2,654, 2,490, 2,654 | 0, 0, 0 |

The next table has medians. A difference counts only if it is larger than the older build's range, from its lowest run to its highest.

| | `78f40ed8` | Its range | `b5b110d2` | Difference | Target |
|---|--:|--:|--:|---|---|
| `headline`: cores, with indexers | 14.8 | 2.8 | 13.2 | None shown | 10: **missed** |
| A query's CPU | 0.697 | 0.118 | 0.623 | None shown | |
| Query p50 | 2.82 | 0.77 | 2.34 | None shown | |
| Query p99 | 14.8 | 15.5 | 5.89 | None shown | 6: met narrowly, in two runs of three |
| Write p50 | 446 | 5 | 221 | **50% less** | 230: met |
| Write p99 | 582 | 16 | 260 | **55% less** | 300: met |
| GETs a second | 421 | 16 | 591 | **40% more** | |
| PUTs a second | 404 | 8 | 370 | **8% fewer** | |
| Recall | 0.999 | 0.001 | 0.997 | **0.002 lower**, which is near the rounding | 0.9: met |
| `headline-768`: a query's CPU | 0.848 | 0.021 | 0.841 | None shown | |
| Query p99 | 5.31 | 0.19 | 4.42 | **17% less** | |
| Write p50 | 438 | 12 | 215 | **51% less** | 230: met |
| Write p99 | 573 | 41 | 254 | **56% less** | 300: met |
| GETs a second | 337 | 33 | 403 | **20% more** | |
| PUTs a second | 169 | 3 | 153 | **9% fewer** | |
| `matters`: a query's CPU | 2.14 | 0.31 | 1.63 | **24% less** | 1.0: **missed** |
| Query p99 | 13.7 | 4.9 | 6.66 | **51% less** | 12: met |
| GETs a second | 88.9 | 4.5 | 108 | **21% more** | |
| PUTs a second | 69.7 | 1.5 | 61.9 | **11% fewer** | |

These runs do not show the cause of the added GETs, or of the lower recall.

## `7998131e` against `78f40ed8`

This build has the relays, the outlines and the cheaper searches beside a large tail. The method was as in the last section: release builds on 32 cores of their own, three runs each, in turn. No run missed a request or gave a wrong answer.
Times are in milliseconds, and the runs are in order.

| | `78f40ed8` | `7998131e` | Beyond the older build's range | Target |
|---|---|---|---|---|
| `headline`: query p50 | 3.49, 2.72, 2.72 | 2.18, 2.50, 2.14 | No | |
| Query p99 | 27.9, 6.98, 7.36 | 5.57, 7.42, 5.50 | No | 6: met in two runs of three |
| The busiest namespace's p99 | 45.1, 8.58, 9.34 | 7.04, 10.6, 7.04 | No | |
| Write p50 | 446, 451, 442 | 219, 221, 219 | **51% less** | 230: met |
| Write p99 | 614, 582, 590 | 258, 260, 258 | **56% less** | 300: met |
| Cores, with indexers | 17.9, 15.0, 15.1 | 12.7, 14.8, 12.6 | No | 10: **missed** |
| A query's CPU | 0.834, 0.713, 0.716 | 0.598, 0.693, 0.592 | No | |
| GETs a second | 434, 403, 403 | 593, 589, 596 | **47% more** | |
| PUTs a second | 404, 400, 379 | 373, 368, 373 | 7% fewer, narrowly | |
| The worst recall | 0.998, 0.998, 0.999 | 0.999, 0.998, 0.997 | No | 0.98: met |
| Cores that the host took | 1.20, 0.04, 0.02 | 0.01, 0.07, 0.01 | | |
| At 768 dimensions: write p50 | 426, 434, 442 | 215, 217, 217 | **50% less** | 230: met |
| Write p99 | 557, 573, 573 | 256, 254, 256 | **55% less** | 300: met |
| `matters`: query p99 | 12.4, 14.0, 15.4 | 6.72, 8.83, 8.32 | **41% less** | 12: met |
| A query's CPU | 2.08, 2.09, 1.95 | 1.38, 1.66, 1.78 | **20% less** | 1.0: **missed** |

The older build's first run had a busy host, which widens its range. Every run of the newer build took fewer cores than any of the older, but its second only just, and that one's p99 was no better.
[The bill](the-bill.md) traces the added GETs to the reading back of marks. Later commits changed only takeovers, deletions, clocks, `json` paths and tools, and were not timed.
