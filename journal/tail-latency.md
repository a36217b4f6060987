# The headline's slowest queries and writes

## The problem
On 32 cores with only AVX2, the headline [had](headline-in-one-trip.md) a p99 of 12-37 ms. The hot namespace's was 27-115, that of writes 260-1,196, and the median had risen by a millisecond. Nobody knew why.

## How it was measured
A build that was not kept logged each stage of each request under the request's id, in the nodes, the emulator and the generator. Runs differ more than most changes do, so that build also **changed its settings every second**,
in all processes at once, and the variants took turns within one run. Cores drift by a tenth as the hot namespace gains and loses segments, so later runs compare each second with those around it.

Times are in milliseconds. Those builds had 16 units of code generation, but for the vector crate. Of 18 traced runs, four waited 145-444 s for their host's processors, and count for little.

## The causes
**Searches ran twice.** A search of the hot namespace takes 1.5 ms of CPU there at the median, and 5 at p99. One in thirty passed the network threads' limit of 4 ms, was thrown away, and ran again at a niceness of 8.
On a full machine that second run took 12-13 ms at the median, and over 100 at p99, for 5 ms of CPU.

**Sockets waited behind searches, in the kernel.** The network threads ran for 15 cores and waited for 4.6, while a third of the machine was idle. Their short time slice is meant to put them first, but they ran the searches too, so it put nobody first.

So searches that are forecast at 0.15 to 2 ms now have a *medium lane*: threads with the usual slice and a niceness of 3, and a limit of 20 ms. Five seconds each, still with naps:

| | p50; p99 | Hot p99 |
|---|--:|--:|
| All on the network threads, as before | 2.9; 6.7 | 14 |
| **From 0.15 ms on the medium lane** | 2.9; 6.5 | 8.8 |
| All on the medium lane | 3.1; 7.2 | 9.6 |
| Its niceness 0; `SCHED_BATCH` | 3.0; 7.1 and 2.9; 6.3 | 9.3; 8.6 |

Those were calm seconds. Whole runs had a p99 of 19.5 and a hot one of 65 before, and 7.9-10.6 and 10.5-14.8 with this change and the next.

**Large merges filled the machine.** Linux then finds no idle core for a thread that wakes, whatever the merge's niceness. `SCHED_IDLE` cures that, but [starves builds](bugs/fold_waits_for_idle_cores.md).
A large build now leaves other processes one and a half times the cores that they use, and keeps an eighth of its threads at least. With that limit, p99 was 8-13 while indexers used two cores or more, as at other times.
In one run without it, p99 was then 26-33, against 9-16 at other times. That run's host was busier, so this is weak evidence.

**The slow writes were the emulator's.** Each spike coincided with an `fsync` of 270-640 ms, mostly in the first seconds, while followers filled their caches on the same disk. In the worst run the PUTs had a p99 of 958, sequencing 19, and applying 10.
A real store shares no disk with the nodes, so a benchmark that throws its data away now has the emulator skip that wait. Write p99 was 451, 492 and 1,163 in three runs of 15 s before, and 256 and 258 in two after.
**This corrects the measurement. No node got faster by it.**

## Naps and delegating
Seven seconds each, with the medium lane:

| The leader | p50; p99 | Hot p99 | Cores, against the mean |
|---|--:|--:|--:|
| Naps, keeps the tasks, and wakes a helper for each search, as before | 3.0; 7.3 | 10 | 0 |
| Listens, and keeps the tasks | 2.8; 33, from one stall | 52 | 0 |
| The same, and searches | 2.8; 7.0 | 9.4 | -0.5 |
| Listens, and helpers take tasks | 1.9; 6.2 | 8.5 | +0.4 |
| The same, with roll calls held for 2 ms | 2.5; 8.1 | 11 | -0.2 |
| The same with the medium lane from 0.4 ms, and the usual hold | 1.8; 6.0 | 8.6 | +0.4 |
| Listens and searches, with help beyond 6 tasks' worth of work | 2.2; 7.0 | 10 | +0.2 |
| **The same beyond 14** | 2.3; 6.4 | 8.8 | -0.7 |

We had blamed the naps and the held roll calls for the median. It was mostly the leader's keeping the tasks, since each query stands in its line ten times. Naps added 0.2 ms, and not holding roll calls gained nothing while it kept them.
The last row is also the simplest: naps, delegating and both moving averages are gone.

## Against the first version
`freshet bench headline --seconds 15` without tracing, the builds taking turns. No query was refused, and no answer wrong. The first run waited 16 s for its host, and the others under 4.

| Build | p50; p99 | Hot p99 | Write p99 | Cores: nodes; indexers | Lowest recall |
|---|--:|--:|--:|--:|--:|
| `db8f05e` | 2.1; 25.9 | 34.8 | 258 | 15.4; 4.7 | 0.956 |
| | 1.2; 10.6 | 12.9 | 248 | 12.7; 2.2 | 0.963 |
| | 1.2; 7.6 | 9.6 | 250 | 13.2; 1.9 | 0.966 |
| Now | 2.3; 6.0 | 8.1 | 260 | 15.4; 1.3 | 0.999 |
| | 2.2; 6.0 | 8.3 | 258 | 14.8; 1.1 | 0.998 |
| | 2.2; 5.8 | 7.9 | 256 | 14.6; 1.2 | 0.998 |

So the p99 is lower, and the cores are still 5% higher. The warm-up's worst second had a p99 of about 200.

## Hard queries
Where codes rule out under two thirds of a batch, a search now [measures the next 65,536 rows first](../crates/vector/src/straight_scan.rs), as `kNN` would, and scores only the near ones.
We [had thought](vector-stage.md#hard-queries) that a plain scan could not take over, since a row's standing needs its code. But a true distance is an exact bound, so it can come first like any other.

On a busy Zen 5 with AVX2, 60,000 rows of 768-d noise then took 9.8 ms, and 100,000 near copies of three rows 5.4. On another day they took 16 and 11, and `kNN` 19 and 8.4.
Exact copies gain nothing, and took 21: each that ties needs its floor. Nor do further vector attributes, or rows on disk.

## What failed
| Tried | Result |
|---|---|
| Three leaders, each with its own sockets, links and helpers | At 30,000 a second the same 23 cores, and it too refused queries. The machine is full before one leader is |
| The program's 47 MB of code in huge pages | 2% of the cores, within the noise |
| Asking for signs eight planes at a time over 4, 8 or 16 lines; 6 or 32 octets ahead; codes 24 or 150 rows ahead | Nothing |
| Non-temporal prefetches for signs, or for codes too | Nothing |
| Sifting as if lines had 0.6 or 1.6 times their matches | Nothing, so the schedule is at its flat optimum |

## What is left
**30,000 queries a second are not carried.** The nodes then take 23-25 cores, the generator and the emulator 4, and 0.3-4% are refused. A query costs no less there than at 20,000, so it must get about a fifth cheaper.
Sifting and scoring are 22% of the nodes' time, at about 15 ns a line of memory. Other vector work is 15%, waking threads 10%, at 30 µs a switch, and the rest of Linux 11%. No other function has 3%.
Even with searches for free the nodes would need about 8 cores. Our threads were not compared with Tokio's again.

A run's p99 still depends on its first two seconds, in which followers load and fresh memory is touched. Those had a p99 of up to 32, and the others 5-7.

## With everything else of that time
`14344032` and `c5b4e9c8` took turns on another machine, whose host was busier. The second also has standby copies, records of requests and spread namespaces. "Waits" is the seconds for which the processors waited for the host's.

| Build | Refused | p50; p99 | Hot p99 | Write p99 | Cores: nodes; indexers | Waits | `matters --scale 0.25`: p50; p99; CPU a query |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 0 | 3.1; 14 | 25 | 262 | 15.6; 1.3 | 98 | 97; missed; 6.1 |
| | 0 | 2.9; 10 | 15 | 258 | 15.4; 1.2 | 32 | 19; 1,573; 4.6 |
| | 0 | 3.1; 40 | 73 | 340 | 16.0; 1.4 | 48 | (6.1; 137; 3.7) |
| After | 6,700 | 10.5; missed | missed | 991 | 20.7; 1.3 | 291 | (2.9; 11; 2.2) |
| | 0 | 2.6; 7.8 | 9.7 | 260 | 15.6; 0.4 | 31 | (3.0; 9.9; 2.3) |
| | 25,089 | 5.7; missed | missed | 1,655 | 16.7; 1.1 | 116 | 3.9; 33; 2.9 |

The two runs that refused queries had the longest waits, but **a regression is not ruled out**.
The runs in brackets had about three times the intended memory. `matters` sizes it by the stored segments, which varied from 2.3 to 8.2 GB, probably with those not yet collected.
