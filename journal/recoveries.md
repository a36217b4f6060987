# Timing recoveries under load

## The question

Is service whole within 20 s of each fault's end, in three runs of three? Do warm queries keep their speed whatever the bucket does? [The rate](throttling.md) and [the canvass](outages.md) had been run only singly, on debug builds.

The stress test is by someone who did not write Freshet, is not in this repository, and was not changed. Four nodes with one thread each and two indexers use the emulator at 100-200 ms. Each second 1,000 filtered queries go to 100 namespaces,
beside 400 writes, and every answer is checked. Service is *whole* from the first of twelve seconds in a row in which 99% of queries take under 150 ms, and 99% of writes under 2 s.

The cluster and its clients had four cores, and need a little over two. **The machine was not quiet:** its load was 40-90 on 32 cores, mostly builds at the idle priority. Every run is listed. No answer was wrong in any.

## Faults of processes, disks and load

An optimised build of `02939273`. The cells are seconds from the fault's end until service was whole.

| Fault | First run | Second | Third |
|---|--:|--:|--:|
| None | 0 | 0 | 0 |
| The busiest owner is killed | 5 | 0 | 0 |
| It is paused | 5 | 6 | 6 |
| All restart in turn | 0 | 0 | 0 |
| Every process is killed | 19 | 14 | 13 |
| And its disk wiped | 14 | 13 | 14 |
| The indexers are killed; paused | 0; 0 | 0; 0 | 1; 0 |
| The bucket takes 1-2 s | 0 | 0 | 0 |
| It is cut off for 60 s | 5 | 1 | 1 |
| Cache disks are full | 0 | 3 | 0 |
| The load doubles, and stays so | 0 | **never** | 8 |
| Four times the load, for 20 s | 0 | 0 | 0 |

**The second run failed.** I had started another cluster on the same four cores, for the whole of its doubled load, and the clients lagged by 2 s. Service returned when the load did. The first run had such a neighbour during its kill and pause.

A full restart has little slack. Processes join 5-7 s after they start, evidence of the old ones' end takes 4 s more, and the backlog the rest. The 19 was 14, and then one second in which the clients themselves stalled.

## A bucket that throttles

The cells are those seconds, and then the requests asked over those served while the fault lasted. The first three are under a limit of twice the usual rate.

| Fault | `02939273` | With the fix: first run | Second | Third |
|---|--:|--:|--:|--:|
| A node is killed | 0; 1.03 | 0; 1.04 | 0; 1.07 | 0; 1.04 |
| A dip to half for 10 s, refusing | 1; 1.09 | 0; 1.08 | 0; 1.16 | 2; 1.11 |
| The same, queueing | 6; **1.39** | 7; 1.13 | 4; 1.12 | 5; 1.14 |
| Half of the usual rate for 30 s | 0; 1.07 | 0; 1.06 | 0; 1.07 | 0; 1.07 |
| Nine tenths | 0; 1.05 | 0; 1.03 | 0; 1.04 | 0; 1.04 |

Only the third also has the fix for outages. It went on to a slow bucket, an outage and a doubled load, which took 2, 2 and **31 s**. Seeds and other tests shared its cores, at a low priority.

The 1.39 was [a bug](bugs/copies_lengthen_the_stores_queue.md). Three more queueing dips ran to trace it, at a tenth of the queries and beside another cluster: 4 s and 1.18 before the fix, and 16 s and 1.10, and 4 s and 1.06, after it.
The runs with the fix are of debug builds, since an optimised one did not finish in time.

**Writes suffer in a queueing dip.** They take up to 9-12 s. Nodes cut to about 20 requests a second while indexers keep 50-90, and the rate needs 4 s to grow back.

## Long faults of the bucket

The same cluster, load and checks, with a longer fault and percentiles over the whole of it. These had 200 queries and 20-50 writes a second, and **one core** for all nine or ten processes.
Every namespace was cached, so the share of all queries is that of the cached ones. Any other would have been refused in an outage.

| The bucket | Build | Answered | p99, ms: usual; in the fault | Within twice the usual p99 | Writes under 2 s again, from its end |
|---|---|--:|--:|--:|--:|
| Gone for 30 minutes | `02939273` | All 360,201 | 14.5; **116** | 93.7% | 1.5 s |
| Gone for 330 s | `02939273` | All 66,200 | not measured; 42 | | 0.3 s |
| Half of the usual rate, for 180 s | `02939273` | All 36,200 | 14.5; 23 | | 4.4 s |
| 1-2 s, for 150 s | Fixed, debug | All 30,199 | 84; 143 | 99.2% | 0.3 s |
| Gone for 150 s | Fixed, debug | All 30,200 | 84; **388** | 95.5% | **5.4 s** |

The last two shared their core with seeds, and say little of speed. At the end of the last, five processes took the starved emulator for a queue, and cut their rates. Counting very late rounds twice may have helped that along.

One more outage ran at the full load, for 60 s, on the fixed debug build with five cores to itself and a machine's load of 24. All 73,000 queries were answered, and service was whole at once.
The median second's p99 was 13 ms, against 7 before it, and the worst 374 against 89. The three runs of `02939273` had 70, 56 and 22 ms against 11, 6 and 9, but on a busier machine, so the fix's share of that is not known.

- **The p99 misses its bound in an outage.** Nodes sent [a copy of each hanging request](throttling.md#copies-of-requests-that-wait) every second. At the full load a separate client saw 11 ms before, 22 with a slow bucket, and 19-66 in the outage.
  Refused writes also cost the clients five attempts each, and nearly all the slow queries on one core were those of the client that has the busy namespace.
- The load never again writes a row whose write failed. So the writes thinned out during the half hour, to a few a second, and the p99 fell with them, from 70-280 ms to 20-30.
- **Just after the half hour, about 300 queries took up to 2 s.** That was not traced. It did not recur after 330 s.
- The throttled run has no usual p99. In its calm minute the bucket's proxy or emulator answered very late for 25 s, probably for lack of CPU, and 426 writes failed. So the cell has that of the first row.

## Staleness when only some processes lose the bucket

Each check ran on the real design, and on `answer-from-cache`.

| Check | The real design | Planted |
|---|---|---|
| `outage.pml`, all 19 searches | Each ends as it should | Broken after 32,696 states |
| Seeds 0 to 19 | All pass | 9 fail |
| A recorded run of 240 s, with cuts from the bucket, kills, pauses and frozen clocks | 54 faults, and every promise kept. All 232 searches in outages were answered | 51 faults, and 5 histories that are not linearizable |

The `freshet` program refuses the feature that switches bugs on. To repeat the last cell, compile the bug in:

    git apply -C1 testing/planted/cluster-freshness-{mod,roll_call}.rs.patch
    sed -i 's/freshet_host::planting::planted("answer-from-cache")/true/' crates/cluster/src/freshness/mod.rs
    cargo run -p freshet-faults -- run --seconds 240
    git checkout crates
