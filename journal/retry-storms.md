# Retry storms, connection storms and a full machine

## The problem

Two things were left after [the network threads had got their priorities](overload.md). No run had had clients that resend. And when [the headline](headline-with-sponsors.md) filled its machine, nothing was refused, yet queries and writes took seconds.

All runs here shared a virtual machine with many compilers, and are of builds without link-time optimisation across crates. Each is a single run, so only large differences count.

## Where a full machine spends its seconds

A fifth of the headline was held to five cores, and each of its four nodes was given eight threads. Timers were put around every queue, and each thread's waits for a core were read from `schedstat`.

| | Queries a second | Generator's lateness, p99 | Write p50 | Refused |
|---|--:|--:|--:|--:|
| As it was | 7,000 | 1,491 ms | 5,439 ms | none |
| The generator and the emulator ten steps of niceness ahead | 8,000 | 37 ms | 549 ms | 30% |

**Most of the seconds were the generator's.** A busy node keeps all its threads runnable, so the generator got one share in about 33. It then sent its backlog in bursts, which never made a standing queue in a node.
The benchmark now raises both priorities where it may. That changes how load is offered, and not how fast the nodes are.

The rest was in two places. The hot namespace gets one turn in each round, so its line takes the whole backlog, and was refused only after 1.2 s. And a thread of the niced lanes got 2-5% of a core, so one long search took 1.7 s.

## Resends

`freshet bench overload` now has four nodes of one core, and clients that resend as the SDKs do. At about three times capacity the cluster answered nothing within 150 ms, and 5 s afterwards its p99 was still 4.9 s. The generator was near its own limit in that run.

- Each refused call came five times. A node made 8,000 refusals a second, and 600 answers.
- A resend that is let in costs about a dozen calls between peers, since [witnesses](bugs/deadly_request.md) note it.
- Each query that waits holds a connection, so its client opens another. One took 0.2-0.5 ms of a network thread, which is ten refusals or more. We suspect the first touch of its memory, but took no profile.

## What was built

1. **A retry budget** for each key, beyond which a 429 is final. Waits double, and a router's throttle passes first attempts before resends.
2. **Beside an overloaded line, another may hold 60 ms,** where it was 200. A line's pace falls only gradually. Both refuse on arrival what used to be shed after 200 ms.
3. **A steep overload is recognised in 300 ms,** in a lane and at the door, by arrivals that far exceed the most that was lately served.
4. **New connections wait for open ones,** so that a few carry the flood, and clients stop opening more.

## What failed, or was not built

- **Judging steepness by the queue's growth alone.** A node that was slowed by downloading a merge then refused queries at half of its capacity, and queries were refused in the second after a takeover. So it now goes by arrivals against the best recent service, and leaves out bursts that routers have held.
- **Longer waits in place of a budget.** By arithmetic they only delay the storm, since each call still comes five times.
- **Skipping the witnesses after a 429.** A router cannot tell why a client resends, so a deadly query could then kill a third node.
- **As many searching threads as the node gets cores.** Beside other busy processes, each thread that it gave up would lower its share again, down to one. It was not built.
- **Capacity as the highest rate with a p99 under 150 ms.** On nodes so small, merges decided that: one sweep gave 2,070 where 4,000 were all answered. Any result would have looked good against it.
