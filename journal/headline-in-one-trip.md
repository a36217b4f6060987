# The headline with a commit in one trip, and a cheaper path

## The problem
[With sponsors and the sieve](headline-with-sponsors.md), the full load filled 32 cores, and its p99 was that of a queue. A profile showed no single cause: vectors took 36% of the nodes' time, Linux 26%, and no other part over 11%.
So each stage was taken up apart, and its page gives each change's gain: [vectors](vector-stage.md), [filters and rows](filters-and-rows.md), [the allocator](allocator.md), [threads and roll calls](query-overhead.md), [folding late](late-folds.md) and [the commit](two-keys.md). This page has their sum.

## Against the first version
`freshet bench headline --seconds 15`, with each build's defaults and new data. Builds took turns on 32 cores with only AVX2. In both, the load and the emulator ran at a higher priority than the nodes, as [they now do](retry-storms.md).
"Waits" is the seconds for which the processors waited for the host's, over a run of about 60 s for the first version, and of 180 s with one more command for the other. Times are in milliseconds. No answer was wrong.

| Build | Refused | p50 | p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | Lowest recall | Waits |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `db8f05e` | 0 | 1.7 | 21 | 26 | 195; 254 | 14.3; 2.2 | 0.962 | 41 |
| | 0 | 1.8 | 13 | 19 | 186; 248 | 14.2; 2.0 | 0.961 | 58 |
| | 997 | 7.2 | 71 | missed | 211; 324 | 14.1; 2.3 | 0.960 | 264 |
| `14b51557` | 0 | 3.0 | 17 | 34 | 227; 901 | 16.7; 1.6 | 0.998 | 7 |
| | 0 | 3.1 | 22 | 103 | 223; 274 | 16.5; 1.5 | 0.998 | 25 |
| | 5,770 | 8.1 | missed | missed | 242; 410 | 17.4; 1.6 | 0.998 | 428 |
| The same at 10,000 queries a second | 0 | 2.7 | 7.9 | 15 | 221; 541 | 9.3; 0.6 | 0.999 | 7 |
| And with `--lease 1s` | 0 | 2.5 | 17 | 24 | 389; 455 | 9.5; 0.6 | 0.998 | 428 |

The third run of `14b51557` also refused 19,283 queries while it warmed up.

## Against the build before
On another machine, with both builds under the newer one's benchmark:

| Build | Refused | p50 | p99 | Hot p99 | Write p50; p99 | Cores: nodes; indexers | Waits |
|---|--:|--:|--:|--:|--:|--:|--:|
| `49a829ce` | 39,047 | 33 | missed | missed | 664; 1,278 | 18.7; 3.6 | 279 |
| | 1,285 | 12 | 115 | 160 | 471; 754 | 22.4; 2.7 | 2 |
| | 271 | 3.4 | 46 | 93 | 430; 639 | 21.1; 1.8 | 1 |
| `af2d7d3c` | 0 | 3.1 | 37 | 115 | 225; 340 | 16.1; 1.1 | 63 |
| | 0 | 2.8 | 15 | 27 | 225; 1,196 | 15.0; 1.5 | 2 |
| | 0 | 2.7 | 12 | 27 | 219; 260 | 14.4; 1.1 | 1 |

Recall was at least 0.997. The first runs also had `freshet bench overload --capacity 4600`, and the older build's host was then busier. The newer build's capacity is over twice that figure, so only "five times" overloaded it.
It then answered 10,600 queries a second within 150 ms, and the older none. Beside a greedy tenant it refused none of the neighbours' queries, and the older 13%.

## What it cost
- A query takes 0.71-0.88 ms of the nodes' CPU, where it took 1.04-1.18. But at 10,000 a second its median rose from 1.5-2.0 ms to 2.7. That is probably the price of napping threads and held roll calls, which were not timed apart.
- A machine that loses its processors now refuses queries, where it made them wait for seconds.

## What is left
The cause of the slow writes in two runs, and of the hot namespace's p99 in two others, was not looked for. In trials, the p99 rose with the indexers' cores, so large merges are the first suspects.
