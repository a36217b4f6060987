# Which thread runs a query

## The problem
A query on a ten-row namespace cost four nodes 175 µs of CPU, of which the search was about a tenth. Most of the rest was waking threads, and the cold caches
that they woke with. Tokio wakes a second worker whenever two tasks are ready. And while the worker that polled the sockets runs a search, nobody polls them.

## The designs
All were built and run. `benchmarks/thread_designs.sh`, in the commits named, picks one by an environment variable.

| Design | Commit | How it works |
|---|---|---|
| Stealing | `ec4f701` | As before: Tokio's work-stealing runtime, with short searches inside their tasks. |
| A runtime each | `ec4f701` | Each thread has a single-threaded runtime, its own connections, and its own links to peers. |
| All listen | `ec4f701` | Every idle thread waits in one epoll, so Linux wakes exactly one for an event, which takes it to its end. |
| A leader that searches | `79a173d` | One thread listens and does everything. Helpers are woken only when work piles up, or it stalls. |
| **A leader that delegates** | `2caf1d9`, and kept | The same, but while searches take over 0.3 of a thread, helpers run them and send their replies. |

**Ten-row namespaces**, four nodes and 20,000 queries a second, on a virtual machine of 8 cores that this nearly fills. Built without link-time optimisation; one run each.

| | Stealing | A runtime each: 1 thread | 2 | 8 | All listen: 3 threads | 40 |
|---|--:|--:|--:|--:|--:|--:|
| Cores | 4.56 | **2.78** | 3.81 | 5.09 | 4.50 | 5.27 |
| Median, ms | 0.84 | **0.51** | 0.70 | 0.89 | 0.70 | 0.84 |

I expected "all listen" to win, since no thread ever wakes another. It came last. **What counts is how few threads are in use, and not who wakes them.** But a fixed small
number cannot follow the load, as **the headline** shows (32 quiet cores, release builds, 12 s; each figure is one run):

| | Nodes' cores | Median, ms | p99, ms |
|---|---|---|---|
| `db8f05e` | 13.9 | 1.20 | 7.6 |
| Stealing | 16.8, 16.3 | 2.21, 1.33 | 18.7, 12.4 |
| A runtime each, 2 threads | 11.8 | 11.1 | 5,964, with misses |
| A runtime each, 4 threads | 14.6 | 2.14 | 283 |
| A leader that searches, in five settings | 14.2-15.8 | 1.94-2.24 | 9.6-19.7 |

Another run of `db8f05e` waited for its host's processors, and had a p99 of 88 ms. The leader saved a tenth of the CPU, but was always nearly saturated, and each of a
forwarded query's three visits to a leader waited behind its queue. Hence the delegating.

**The design that was kept, against stealing**, by `freshet bench scorecard --parts tiny,headline,capacity` on the same machine. These builds have the recall audits,
which were still costly, and only crate-wide link-time optimisation, so they compare only with each other.

| | Ten rows: µs a query | Capacity, queries/s | Headline: cores | Median, ms | p99, ms |
|---|---|---|---|---|---|
| Stealing (`3e83ae4`), first run on the machine | 222 | 7,305 | 19.0 | 4.93 | 48, with misses |
| Stealing, later run | | | 17.1 | 1.49 | 17.4 |
| A helper woken for every search, short time slices; second run | 169 | 9,496 | 19.1 | 3.81 | 85 |
| The same with the usual slices | 161 | | 17.6 | 1.94 | 28.4 |
| **One search may wait for each running one; short slices** | | | 16.5 | 1.50 | 17.7 |

The first two runs waited for their host's processors (53 and 16 s in all), which flatters the gain in capacity. So tiny queries cost a quarter less, and capacity is probably
higher, while **the headline is only level, and its targets are missed**. The last row is a single run,
and its rule was [later dropped](headline-gap.md#eager-helpers-kept-one-at-a-time).

The short time slice was not shown to help on the quiet machine. On one with four times more runnable threads than cores, two clusters side by side had a p99 of 369 ms with it, and 1,098 without.

## A watchdog in place of counted work
The plan was to move a search away after 200 µs of counted work. But the forecast of a search's cost is several times too low when its data is not in the processor's caches, filters
and keywords count nothing, and a page fault or a lock stalls a thread just as well. So a watchdog looks every millisecond, and replaces a leader that has not taken a step. The search stays where it is.
A peer link can therefore wait for up to 2 ms behind a search. The lease never does, since it is renewed on other threads. The watchdog's looks also sample the load that decides on delegating.
Searches that are forecast to take over 2 ms still go to the query lane, whose low priority [protects other namespaces in a surge](publishing.md#a-surge).

## Taken from an earlier experiment, and not timed again alone
- The lanes wake the thread that went idle last.
- A follower that is kept for failures forwards 15 queries in 16.
- Consecutive numbers in an `In` list are one interval.

## Not done: one PUT for a quiet namespace's first write
Sending the marker and the entry side by side is [unsafe](collection.md#options): a first write to a deleted namespace could leave rows that no sweep knows of. Two safe ways remain, and neither was built.
An owner could keep its marker until it releases the namespace, and a claim could save a marker beside its swap when a write caused it. Both trade the wait for more markers that sweeps must visit.
