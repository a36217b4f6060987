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

## Figures

`freshet bench overload --capacity 4200`, or 4600 in the last row, whose build also commits in one round trip. Those capacities were given, and not found by the scenario: 4,000 a second had all been answered, and 5,460 had not.
Each cell is for the last 8 s of 10. It has the share of capacity that was answered within 150 ms of its first attempt, the share of 429s within 50 ms, and the writes' p99 in ms.

| Build | 1.3 times | Twice | Five times |
|---|---|---|---|
| The budget, and 60 ms | 0.88; 0.95; 598 | 1.12; 0.69; 1,458 | 1.28; 0.97; 672 |
| And the gradual pace, and steepness by growth in the lanes | 1.01; 0.99; 598 | 1.42; 1.00; 557 | 0.32; 0.28; 4,194 |
| Steepness by arrivals, and at the door too | 1.12; 1.00; 590 | 1.64; 1.00; 565 | 0; 0; 3,736 |
| And new connections last | 1.04; 1.00; 270 | 1.72; 1.00; 254 | 1.82; 1.00; 254 |

A share passes one because the busiest namespaces are refused first, and here their queries are the dearest. Five times was a lottery until the last change: a node that fell behind with its new connections stayed behind.

In the last run nobody was evicted or withdrew, and 5 s after each overload the p99 was under 10 ms. A stall of all nodes for 300 ms at 70% refused nothing. **The first 2 s of each overload still miss the aims:**
they gave 0.87, 1.39 and 0.46 of capacity, only 64-73% of their 429s came within 50 ms, and at five times the writes' p99 was 1,040 ms.

Six such nodes then got 4,830 queries a second, or 70%. When one was killed, nothing was refused, and writes were back in 1.7 s. But the other namespaces' p99 rose from 6 to 40 ms for two seconds.
A pause under the second build stopped writes for 2.2 s, and took that p99 from 15 to 178 ms. The last build's run of a pause was overloaded from before the fault to its end, and refused a third of its queries.
The generator too was 30 times later than usual in it, which suggests the machine, but does not prove it.
A repeat was overloaded in all its parts, the warming included, while the host was taking up to five cores. So that build's pause has no clean run.

In the same bad minutes the scenario found a capacity of only 2,634. With the excess in one namespace it then answered 0.39 of that in time, and refused 6% of the other namespaces' queries.
A stall of over 60 ms during a flood can now cost its neighbours refusals, where that took 200 ms. That needs a run on a quiet machine.

## What failed, or was not built

- **Judging steepness by the queue's growth alone.** A node that was slowed by downloading a merge then refused queries at half of its capacity, and queries were refused in the second after a takeover. So it now goes by arrivals against the best recent service, and leaves out bursts that routers have held.
- **Longer waits in place of a budget.** By arithmetic they only delay the storm, since each call still comes five times.
- **Skipping the witnesses after a 429.** A router cannot tell why a client resends, so a deadly query could then kill a third node.
- **As many searching threads as the node gets cores.** Beside other busy processes, each thread that it gave up would lower its share again, down to one. It was not built.
- **Capacity as the highest rate with a p99 under 150 ms.** On nodes so small, merges decided that: one sweep gave 2,070 where 4,000 were all answered. Any result would have looked good against it.
