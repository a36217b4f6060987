# Refusing queries under overload

## The problem
Offered twice what it can serve, a node should refuse the excess promptly, keep at least 80% of its peak, and not let one
key or namespace starve another. A limit on concurrent queries cannot do that. Thousands may rightly be waiting for a cold
namespace or a takeover, using no CPU, while a hundred scans can be seconds of work.

## What was built (`crates/server/src/admission`)
The two rules about network threads below were [later replaced](network-threads.md): every search now passes through the queue. [Each lane now has its own](tenants.md), and work can be interrupted.

- **A fair queue in front of the query threads**, so it holds only work that wants a core. Keys take turns, then each
  key's namespaces. A search is charged its measured time afterwards, so shares are of time and not of searches.
- **Each line judges itself.** It is overloaded once it has stayed long (200 ms, or 512 items) for a second. It then sheds
  that backlog and takes only 20 ms of work at its own pace. A burst that drains within the second is never refused.
- **Brief searches run on the network threads** only while the queue is empty, and on at most half of them.
- **Many short lines are an overload too.** While more than 48 lines hold more than 512 searches, each keeps two places.
- **Searching gives way to the network threads** when those fall behind, so every kind of overload ends up in that queue.
- **Routers refuse for the owner**, passing on just enough that it still refuses about one in six.

## How it got there
Four nodes held to four cores (`--binary` is a script that runs nodes under `taskset`), namespaces of about 100 rows, 50,000
queries a second. In "greedy", one namespace sends 40,000 of them. **Other work shared those cores** (load average 29 to 48
on 32), and each line is one run, so read the latencies by order of magnitude and the throughput not at all finely.

    freshet bench overload --capacity 25000 --namespaces 100 --rows 10000 --largest 500 --write-rate 100 --seconds 6

| Design | Spread: answered/s | p99 of 429s | Greedy: p99 of answers | p99 of 429s | Others refused |
|---|---|---|---|---|---|
| Fair queue; query threads at niceness 5 (69c560f) | 47,700, median 1 s, timeouts | none sent | 5,112 ms | 3,834 ms | 0 |
| And searching gives way | 39,500, median 46 ms | 101 ms | 5,243 ms | 5,112 ms | 0 |
| And lines judged by length too, with memory | 21,700 | 3,506 ms | 34 ms | 12 ms | 0 |
| And the router's throttle; no niceness (918cff9) | 31,300, median 27 ms | 1,950 ms | not run | | |

With larger namespaces (`--capacity 17000 --namespaces 200 --rows 300000 --largest 100000 --write-rate 400`, six shared
cores, 918cff9; 16,000 a second had been served with a p99 of 46 ms, and 22,000 had not), two runs:

| | Answered/s | p99 of answers | p99 of 429s | Other misses | The polite namespaces |
|---|---|---|---|---|---|
| Spread | 25,300; 30,000 | 2,048; 512 ms | 1,737; 186 ms | 0; 0 | |
| Greedy | 15,600; 22,700 | 57; 36 ms | 31; 18 ms | 0; 0 | none refused; p99 63; 35 ms |

The nodes got 3.8 to 5.4 cores in those runs and 3.1 when capacity was found, so **they do not show that 80% of peak is
kept**. That needs a quiet machine. Two later changes aim at the slow answers in "Spread": less patience once any line
is overloaded, and shedding. Their one run (63ab518; `--capacity 7000 --namespaces 200 --rows 100000 --largest 30000
--write-rate 200`; load average 82) settles nothing. "Greedy" kept 7,500 answers a second on 1.7 cores and refused none of
the polite. "Spread" got 1.1 cores and collapsed: 3,100 answers a second, 429s after 5 s, writes after 5 s, and the generator
itself up to 0.5 s late.

### On a machine with cores to spare
`freshet bench overload` on the whole headline. Before the rule for many short lines, twice capacity kept its throughput but not its latency: each
namespace's line stayed just under its own limit, and together they held all the requests that the generator had.

| | Machine | Answered/s | p99 of answers | p99 of 429s | Other misses | Write p50 |
|---|---|---|---|---|---|---|
| Each line by itself, 90,000 offered | AMD | 71,000 | 5,243 ms | 5,571 ms | 69,228 | 4,456 ms |
| With the rule (42a624c), 174,000 offered | Intel | 109,000 | 101 ms | 348 ms | 0 | 225 ms |

The rule's first form counted searches alone, so one greedy namespace made a crowd and 7% of the polite were refused. Counting lines too
brought that to 0.02%. Niceness came back as well, for another reason ([a surge](publishing.md#a-surge)).

## What failed
- **Searches on the network threads were invisible.** The first design saw only the query lane, and nearly every search was
  short enough to skip it. A starved node then had a median of 700 ms and refused nothing.
- **Niceness did not make the overload visible.** With cheap searches the lane drains even at a low priority, and the backlog
  sits in the runtime's run queues. Once searching gave way, niceness 0 and 5 could not be told apart, so it was removed.
- **Judging by the oldest item's wait.** A client capped at 2,000 connections kept the wait near 74 ms, under the limit, while
  its own backlog grew to seconds. Refusing by age also empties a line completely, and an empty line forgot that it had been
  overloaded. Hence the limit on length, the admission by pace, and the memory.
- **A fixed pause at the router** after each 429 (5 or 10 ms) helps only namespaces that send several queries in that time.
- **Patience has a price.** In one starved run the hot namespace was answered not once. The backlog gathered in its patient
  second, served at one namespace's share among 200, would explain that. Hence the shedding.

## What remains
With searches of tens of microseconds a refusal costs a large part of what an answer does: searching was 12% of the CPU in
the smallest case above. No policy keeps 80% there. A search is never interrupted, so long scans on every thread delay a
short one until the first of them ends. Writes are limited by their backlog and by memory, not by this queue.
