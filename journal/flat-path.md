# Five more ways to a cheaper query, which failed

## The problem
The headline takes 0.59 ms of CPU a query, against an aim of 0.5, and `matters` 1.57 against 1.0. [Threads](search-threads.md) and [a shorter path](short-path.md) had each gained a few percent.
**Nothing here gained more, and none of it was kept.**

## The profile
A release build of `580df82a` ran a quarter of the headline's rows on two nodes, with 6,000 queries and 1,000 batches a second. They had six cores of a Xeon, and took 590 µs a query.

| Part | µs a query | The least, estimated from 5.5 µs a message, 22 a wake-up and 14 ns a scattered line |
|---|--:|--:|
| Searches: on their own threads; on the network threads | 160; 65 | about 140 |
| The network threads' own code | 195 | 30, if it were warm |
| Linux on the network threads, of which sends are 38 and receives 7 | 77 | 40 |
| Linux on other threads | 33 | 10 |
| Ingestion, off the network threads | 38 | |
| Audits, and the longest searches | 19 | |

Of those 195, the largest module is the sockets' and threads' own, with 18. Copying has 10, binding 8, JSON 7, and the handler, the router, Tokio's timers and channels, and calls between peers 6 each. No other function has over 4.
Sends are already shared where they can be: of 2.9 a query on four nodes, 1.2 are replies to clients and 0.8 are roll calls, so 1.8 forwards and their replies take only 0.9.

## How it was measured
Compilers kept the machine's load at 70-95. Turns of two seconds, as used before, could not tell 2% from nothing. So [switches](prototypes/path-knobs.patch) changed every 0.3 s, in shuffled rounds, and each turn's CPU was divided by its round's mean.
That gives about ±0.5%. Builds had no link-time optimisation. Latencies meant nothing until the nodes ran as real-time threads: niceness does not count between sessions, which Linux schedules as groups.

| CPU against no change | 5,000 queries and 250 batches a second, 1.25 million rows | 8,000 queries a second, 600,000 rows |
|---|--:|--:|
| 1. While a roll call is held, a search that ends wakes nobody | 0.995 | 1.035 |
| 2. [The dozing lane](short-path.md#what-was-not-built), which takes brief searches off the network threads | | 1.017 |
| Both | 0.981 | 1.027 |
| 3. Roll calls are held for 2 ms: against the first row; against both | 0.993 | 0.973 |

1. **I expected 2%.** Most searches end before their roll call, so waking the task for one costs a signal, a wake-up and a poll, only to wait again. The loss was not traced.
   Perhaps the results are cold by the time that they are rendered, or a roll call then releases enough work to wake a helper.
2. It gains on one load and loses on the other, as [never searching there](search-threads.md#third-with-the-helpers-threshold) did.
3. On a quiet machine [it added 1.7 ms to the p99](search-threads.md#first-each-setting-of-78f40ed8-by-itself), which comes first.
4. **Compiling the serving crates for size,** with `opt-level = "s"` for `server`, `cluster`, `ownership`, `namespace`, `host` and the program. If cold code were the whole cost, less of it should be faster.
   Two clusters ran side by side, twice: 1.82 cores against 1.76, and 1.74 against 1.67. So the calls cost more than the lines save.
5. **[Cancelling the roll calls' tick, and keeping hedges' timers off Tokio](prototypes/cancelled-timers.patch),** for lightly loaded nodes. I reckoned with 0.9 fewer switches a query, at 250 queries a second on each node.
   The network threads had 3.29 and 2.79, against 3.15 and 3.10 before, and Tokio's 1.12 either way.

## `matters`
One profile, at 2.4 ms a query on that machine. Searching and its reads took half, the network threads 30%, and Tokio's threads 11%. Reads by other threads took 7%, and are probably the audits'.
A query switched threads 12 times, 5.4 of them on the network threads. At 250 queries a second each has a roll call to itself, and every step wakes a sleeping core. Nothing was built for it.

## Weighed, and not built
| Option | Why not |
|---|---|
| A stored profile, so that every release build is [guided](profile-guided.md) | It is the only change known to gain a tenth. But Cargo hashes the compiler, the features and the dependencies into every symbol, so the profile would go stale unnoticed. Stable Cargo cannot give the flag to release builds alone, without a wrapper around the compiler. The image and the wheel train their own |
| A third of the audits, while they find nothing amiss | Without any, CPU was 3-5% lower, in two runs with turns of two seconds. They took 0.04 of a core on each node, so this would save 1% of the headline, and perhaps 5% of `matters`. But a new namespace would wait three times as long for its first figures |
| A forwarded query carries its router's yes, if that is a sponsor | A roll call serves about five queries, and needs both sponsors unless all five came through the same one |
| Roll calls on the links that forward | Each direction of a pair has a frame about every 0.4 ms on four nodes, and far fewer on forty. Waiting for one costs more than the call, and membership would lose its own link |
| `io_uring` for a turn's sends | The profile has nearly all of a send in TCP and the wake-up, which a ring would not spare |

## What is left
On a lightly loaded node with brief searches, the watchdog wakes 1.2 times a query, for 40 µs. A timer that is set before such a search, and cancelled after it, would spare that. A busy node pays 7 µs.
