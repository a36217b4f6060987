# Fewer wake-ups, and searches away from the sockets

## The problem
At `78f40ed8` the headline takes 15-16 cores, and its p99 is 7-12 ms. The aim is 6 ms on 10. Before redesigning the path of a request, we wanted to know
how much lies in *which thread runs what, and when*. **The answer is about 3% of the CPU, and 3% of the p99.** The rest must come from doing less.

A profile of the whole headline, on a busy Zen 5 and without link-time optimisation, in µs a query:

| Searches on the medium lane; on the network threads | Sockets, in Linux | The rest of the network threads | Tokio's threads | Audits | Other threads | All |
|--:|--:|--:|--:|--:|--:|--:|
| 162; 72 | 62 | 209 | 56 | 12 | 31 | 604 |

No function among those 209 has 1% of the whole. Parsing, binding and rendering are 22 of them, and the codec between nodes about 10.
Zeroing fresh pages is 19 of the 604. We had hoped to save that by reusing the downloads' buffers, but the caches grow throughout a run, so the pages are needed whoever touches them first.

## How it was measured
Whole runs differ by more than any of these changes. So one build read its settings from a file, and the variants took turns within one run, two seconds each, in shuffled rounds.
[The patch](prototypes/thread-knobs.patch) has the switches and the script. Each experiment was three runs of four or five rounds, on 32 quiet cores with only AVX2, with thin link-time optimisation and 16 units of code generation.

*CPU* is that of the network, search and query threads, over the median of the 16 s around it, and then over the first row's. Latencies are the median over a variant's seconds, and then the mean of the three runs.
One variant's CPU differs by about 2% between runs, so believe nothing smaller. These runs last for minutes, in which the busiest namespace doubles, so searches take more here than in a short one.

## First: each setting of `78f40ed8` by itself

| Variant | CPU | Switches a query | p50; p99, ms |
|---|--:|--:|--:|
| As it was | 1 | 2.0 | 2.9; 7.9 |
| A medium search waits if no more than two are queued for each thread at work | 0.92 | 1.6 | 2.9; 8.2 |
| The same with four | 0.96 | 1.5 | 3.2; 13.4 |
| **No search on the network threads,** with three | 0.90 | 1.3 | 3.4; 10.9 |
| And a helper only beyond 64 tasks | 0.86 | 1.3 | 5.0; 15.2 |
| Searches of up to 0.4 ms on the network threads | 1.00 | 1.8 | 2.8; 8.3 |
| A helper beyond 12 tasks; beyond 96 | 1.05; 1.00 | 2.4; 1.9 | 2.4; 7.7 and 4.8; 14.6 |
| Helpers search, and leave the tasks to the leader | 1.04 | 2.8 | 5.2; 11.2 |
| A link sends after the requests that have come are read | 0.96 | 1.9 | 2.9; 8.3 |
| A peer's call is begun in its link's task | 0.98 | 1.9 | 3.0; 8.6 |
| Roll calls every 0.4 ms; every 2 | 1.01; 0.96 | 2.1; 2.0 | 2.7; 8.2 and 3.4; 9.6 |
| The leader spins for 50 µs before it sleeps | 0.99 | 1.9 | 2.9; 8.8 |
| It looks at the sockets four times as often | 1.00 | 1.9 | 2.5; 7.5 |
| The watchdog looks every 3 ms | 1.00 | 1.8 | 2.9; 8.2 |
| No audits | 0.95 | 1.9 | 2.8; 8.3 |

The fourth row was the surprise. **Moving brief searches off the network threads took 2.7 cores from those, and added only 1.3 to the medium lane.** A search empties the caches of the tasks around it.
The journal had found the opposite, when [each such search woke a thread](tail-latency.md#naps-and-delegating).

Counting the queue was the wrong rule for waiting, since one search may take fifty times as long as another. That is what the p99 of 11-13 ms shows.

## Second: waiting by the clock
A search now waits for the threads at work until some search has been queued for 0.3 ms. No timer is needed: each new search looks, and so does each running one when it counts its time.
A brief search *joins* the medium lane if a thread is at work there, and otherwise stays on the network threads. So it never wakes the first thread. This build also had the search's looser sieve.

| Variant | CPU | p50; p99, ms |
|---|--:|--:|
| As it was | 1 | 2.75; 7.5 |
| All of the changes | 0.96 | 3.25; 8.5 |
| Without joining | 0.97 | 2.9; 8.0 |
| Without the late send | 0.97 | 3.1; 8.2 |
| Without dropping cancelled timers | 0.97 | 3.1; 8.3 |
| Waiting 0.1 ms; 0.6 | 0.98; 0.96 | 3.2; 8.5 and 3.1; 8.5 |
| All, and a helper beyond 16 tasks | 0.99 | 2.6; 7.3 |
| All, and no search on the network threads | 0.94 | 3.1; 9.3 |
| All, and searches of over 1 ms on the query lane, where they borrow cores | 1.03 | 3.2; 10.8 |
| All, and no audits | 0.93 | 3.1; 8.2 |

I expected the waiting to cost latency, and it did not: its length changes nothing. The loss was in the leader. A waiting search had counted as four tasks, so without those its line grew longer before help came.

## Third: with the helper's threshold
The last columns are for 200 namespaces of ten rows, with no writes.

| Variant | CPU | p50; p99, ms | Tiny: CPU | p99 |
|---|--:|--:|--:|--:|
| As it was | 1 | 2.9; 7.7 | 1 | 2.9 |
| As it was, with a helper beyond 16 | 1.01 | 2.6; 7.7 | | |
| **Joining, and a helper beyond 16: kept** | **0.97** | **2.7; 7.5** | 1.02 | 2.6 |
| Joining, beyond 8 | 0.99 | 2.4; 7.2 | | |
| No search on the network threads, beyond 16 | 0.94 | 2.85; 7.6 | 1.10 | 3.1 |
| The same, beyond 8 | 0.99 | 2.3; 7.5 | | |

Two of these three runs waited for their host, for 56 and 80 s in all. Their p99 over the whole run was 33 and 12 ms, and the third's 7.0.

Never searching on the network threads would delete the brief lane, and is cheapest on the headline. It lost because tiny namespaces pay a tenth more. The first switch of the patch selects it.
Audits stay as they are. A third of their allowance would save under 2%, and an alert about recall would take three times as long to come.

## What is left
- Without any search, the network threads still take 4.5-5 cores, which is 190 µs for each request. One leader cannot carry that, so tasks move between cores, and a query stands in line about eight times. That is most of the median.
  Only a shorter path changes it. Every setting here trades CPU against latency along one curve.
- On the measuring machine, searches are over half of the nodes' time, and the p99 is the busiest namespace's slowest searches.
- `matters --scale 0.25` took 2.0 ms a query on the busy machine. Linux took 0.53 of that for 45 reads, on a virtual drive with one queue, and 0.2 went to reads that were handed to other threads.
  A cache of 100 MiB holds 65 of whole parts, since it sets aside room for downloads that the node's slack covers too. Neither was changed.
